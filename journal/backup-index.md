# A backup's index and rereads

A mirror's directory had no state, so a restore could not tell that files were gone, and a backup trusted a file by its size. Both exited with 0. The options were rejected by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| What records the content | The sorted digests, in one file that each backup replaces | A count for each subdirectory names no blob, and a killed run's new files hide as many deleted ones |
| How a restore uses it | It lists the index's digests with the files. One that is gone fails as unreadable, unless the target has it | A check in advance would refuse a restore that can save the rest |
| A damaged index | A restore reports it, copies all files and exits with 1 | Refusing would make the index a single point of failure |
| No index | A note, and the behavior of 0.4.0 | Directories of 0.4.0 must restore |
| Where | Its own file. The marker stays empty, so 0.4.0 can still use the directory | |
| A deleted file that the source no longer has | The next backup without other failures names it, exits with 1 and drops it | Keeping it for good leaves no way to prune a backup. Dropping it silently hides the loss of the only copy |
| Rereads | 8 of 256 prefixes in turn, files modified since the last run, and 1 GiB of others | Reading all is not incremental. A random share has no bound on the runs until a file is read. A share alone would leave a small backup unread for no gain |

A backup rereads only the blobs that its source still has, since it could repair no others.
