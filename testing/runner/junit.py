"""Jobs for the compiled JUnit classes, with the Surefire configuration of the POMs."""

import collections
import fnmatch
import os
import re
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

from runner.installation import CACHE_JOB_NAME, CACHE_OPTIONS_PATH, INSTALLATION_DIRECTORY
from runner.job import LOG_EXCERPT_LINE_COUNT, ROOT_DIRECTORY, Counts, Job

ACCEPTANCE_MODULE = "testing/acceptance"
SIMULATOR_MODULE = "testing/simulator"
SUREFIRE_PLUGIN = ".//{*}plugin[{*}artifactId='maven-surefire-plugin']"
DEFAULT_INCLUDES = ["**/Test*.java", "**/*Test.java", "**/*Tests.java", "**/*TestCase.java"]
TAG_OPTIONS = {"groups": "--include-tag", "excludedGroups": "--exclude-tag"}
MAX_PRINTED_FAILURE_COUNT = 5
# The classes that are too long for one job, and select their tests by the properties shard.index and shard.count.
SHARD_COUNTS = {"simulator/SeededDefectTest": 4}
# The classes that confine their servers to a few CPUs, where other jobs would starve them.
RESERVED_CPU_COUNTS = {"acceptance/OverloadCommandTest": 8}
SINGLE_JVM_MIN_CORE_COUNT = 1.25
SUPPORTED_PARAMETERS = {"includes", "reportNameSuffix", "systemPropertyVariables", *TAG_OPTIONS}


class JUnitJob(Job):
    def count_results(self, exit_code: int, log: str) -> Counts:
        """Fails without the launcher's summary, since the code under test may exit with 0."""
        counts = {key: int(count) for count, key in re.findall(r"^\[ +(\d+) (\w+ \w+) +\]$", log, re.MULTILINE)}
        if "tests failed" not in counts:
            return Counts(failed=1)
        failed_count = max(counts["tests failed"] + counts["containers failed"], int(exit_code != 0))
        return Counts(counts["tests successful"], failed_count, counts["tests skipped"] + counts["tests aborted"])

    def select_failure_lines(self, log: str) -> list[str]:
        """Returns the start of each failure's stack trace, or the end of the log after a crash or a timeout."""
        failures = re.findall(r"^.* :: FAILED\n(?:\t.*\n|\n)*", log, re.MULTILINE)[:MAX_PRINTED_FAILURE_COUNT]
        lines = [line for failure in failures for line in failure.splitlines()[:LOG_EXCERPT_LINE_COUNT]]
        return lines if lines and "Test run finished" in log else super().select_failure_lines(log)


def list_junit_jobs(excluded_tags: list[str]) -> Iterator[Job]:
    root_pom = ElementTree.parse(ROOT_DIRECTORY / "pom.xml")
    for module in (element.text or "" for element in root_pom.iterfind("{*}modules/{*}module")):
        pom = ElementTree.parse(ROOT_DIRECTORY / module / "pom.xml")
        jvm_options = ["-ea", *root_pom.findtext("{*}properties/{*}test.jvm.options", "").split()]
        for element in (item for tree in (root_pom, pom) for item in tree.iterfind(SUREFIRE_PLUGIN)):
            jvm_options += _list_properties(element)
        if module == ACCEPTANCE_MODULE:
            jvm_options.append(f"@{CACHE_OPTIONS_PATH}")
        if module == SIMULATOR_MODULE:
            # A parallel stream would otherwise take every core from the clusters.
            jvm_options += ["-XX:ActiveProcessorCount=4", "-XX:+UseParallelGC"]
        default_execution = ElementTree.Element("execution")
        for execution in (default_execution, *pom.iterfind(SUREFIRE_PLUGIN + "/{*}executions/{*}execution")):
            yield from _list_execution_jobs(module, execution, jvm_options, excluded_tags)


def _list_execution_jobs(
    module: str, execution: ElementTree.Element, jvm_options: list[str], excluded_tags: list[str]
) -> Iterator[Job]:
    parameters = {item.tag.partition("}")[2]: item for item in execution.iterfind("{*}configuration/*")}
    if unsupported_names := parameters.keys() - SUPPORTED_PARAMETERS:
        raise ValueError(f"{module}/pom.xml has Surefire parameters that {__file__} lacks: {unsupported_names}")
    includes = [item.text or "" for item in parameters.get("includes", [])] or DEFAULT_INCLUDES
    suffix = execution.findtext("{*}id")
    for name, class_names in _group_classes(module, includes).items():
        arguments = [*jvm_options, *_list_properties(execution)]
        arguments += ["-cp", _create_class_path(module), "org.junit.platform.console.ConsoleLauncher", "execute"]
        arguments += ["--disable-banner", "--disable-ansi-colors", "--details=testfeed", "--include-classname=.*"]
        arguments += [f"--select-class={class_name}" for class_name in class_names]
        arguments += [f"--exclude-tag={tag}" for tag in excluded_tags]
        for key in parameters.keys() & TAG_OPTIONS:
            arguments += [f"{TAG_OPTIONS[key]}={tag}" for tag in (parameters[key].text or "").split(",")]
        has_clusters = module == ACCEPTANCE_MODULE
        shard_count = SHARD_COUNTS.get(name, 1)
        for index in range(shard_count):
            java = [f"{os.environ['JAVA_HOME']}/bin/java", f"-Dshard.index={index}", f"-Dshard.count={shard_count}"]
            job_name = name + (f"@{suffix}" if suffix else "") + (f"@{index + 1}" if shard_count > 1 else "")
            yield JUnitJob(
                job_name,
                [*java, *arguments],
                ROOT_DIRECTORY / module,
                prerequisite=CACHE_JOB_NAME if has_clusters else None,
                min_core_count=Job.min_core_count if has_clusters else SINGLE_JVM_MIN_CORE_COUNT,
                max_utilization=Job.max_utilization if has_clusters else 1,
                is_background=module == SIMULATOR_MODULE,
                reserved_cpu_count=RESERVED_CPU_COUNTS.get(name, 0),
            )


def _group_classes(module: str, includes: list[str]) -> dict[str, list[str]]:
    """Returns the class names by job name. The unit tests of a package share a JVM, which saves their warm-up."""
    class_directory = ROOT_DIRECTORY / module / "target/test-classes"
    class_names = collections.defaultdict(list)
    for path in sorted(class_directory.rglob("*.class")):
        if "$" not in path.name and any(fnmatch.fnmatch(str(path.with_suffix(".java")), item) for item in includes):
            parts = path.relative_to(class_directory).with_suffix("").parts
            unit = parts[-1] if module in (ACCEPTANCE_MODULE, SIMULATOR_MODULE) else ".".join(parts[2:-1])
            class_names[f"{Path(module).name}/{unit}"].append(".".join(parts))
    return class_names


def _list_properties(parent: ElementTree.Element) -> list[str]:
    return [
        f"-D{item.tag.partition('}')[2]}={item.text}".replace(
            "${maven.multiModuleProjectDirectory}", str(ROOT_DIRECTORY)
        )
        for item in parent.iterfind("{*}configuration/{*}systemPropertyVariables/*")
    ]


def _create_class_path(module: str) -> str:
    target_directory = ROOT_DIRECTORY / module / "target"
    paths = [target_directory / "test-classes", target_directory / "classes"]
    paths += map(Path, (target_directory / "test-class-path").read_text().split(os.pathsep))
    if module == ACCEPTANCE_MODULE:
        # The servers inherit this class path, and the caches apply only if it starts with the program's jar.
        lib_directory = INSTALLATION_DIRECTORY / "lib"
        paths = [lib_directory / "epochstore-cli.jar", *(path for path in paths if not _is_in(lib_directory, path))]
    return os.pathsep.join(map(str, paths))


def _is_in(lib_directory: Path, path: Path) -> bool:
    """Returns whether `lib_directory` has the jar `path`, or a jar of the class directory `path`."""
    return any(lib_directory.glob(f"epochstore-{path.parents[1].name}[-.]*" if path.name == "classes" else path.name))
