# A backup exited with 0 after its disk was unmounted

**Found by** an independent model-run test of the backup tools.

**Symptom.** The run copied about 4,600 blobs to the file system below the mount point, and the disk lacked all 20 new ones.

**Cause.** The marker was checked only at the start, and an absent subdirectory was created by its path.

**Fix.** The marker's device and modification time are compared after each batch and each local error, before a subdirectory is created, and around the final sync. At the end, each subdirectory must have at least the files that the run has confirmed. A new backup is refused below an unmounted entry of `/etc/fstab`.

**Rejected.** An open descriptor of the directory would make `umount` fail. The inode number is not stable on FAT and some network file systems. An option for the first run would break every existing script that starts a backup, so a disk that is absent at the start and not in `/etc/fstab` is still taken for a new backup, with a note.

**Cost.** One `stat` for each batch and subdirectory.

**Tests.** `MirrorTest.failsOnceTheDirectoryHasBecomeAnEmptyMountPoint`, `MountTableTest`, and the reproduction.
