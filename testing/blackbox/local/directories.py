"""Old and empty disks, as copies and replacements of data directories."""

import pathlib
import shutil
import signal
import tempfile


def create_empty_directory(cluster):
    return pathlib.Path(tempfile.mkdtemp(prefix="disk-", dir=cluster.directory))


def copy_directory(injector, name):
    """Returns a copy of the data directory of `name`, which is paused meanwhile so that the copy is a crash image."""
    cluster = injector.cluster
    copy_path = create_empty_directory(cluster)
    with injector.record_interval("pause_for_copy", [name]):
        cluster.send_signal([name], signal.SIGSTOP)
        shutil.copytree(cluster.get_data_directory(name), copy_path, dirs_exist_ok=True)
        cluster.send_signal([name], signal.SIGCONT)
    return copy_path


def restart_on_directory(cluster, name, replacement_directory):
    """Kills `name`, and starts it with `replacement_directory` moved to the path of its data directory."""
    cluster.kill_processes([name])
    shutil.rmtree(cluster.get_data_directory(name))
    replacement_directory.rename(cluster.get_data_directory(name))
    cluster.start_processes([name])
