# Restarting one node of a JVM

## Problem

A failed node of a shared JVM stayed stopped, since the process kept running and systemd saw nothing. Replacing its disk
restarted every node of the host. In the other direction, systemd restarted conditions that no restart ends: a retired
directory exited with 1 every 5 s, and the loser of two processes with one name came back and resumed the conflict.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| A node fails | Restart it in the JVM after 1 s, doubling to 60 s. Exit once no node runs, so that a JVM with one node gets a fresh process | Exit at the first failure: one dead disk would restart all nodes of the host in a loop |
| Stop and start one node | SIGHUP reads the configuration file again | An HTTP endpoint needs the admin token on a storage machine. Watching the file acts on half-finished edits |
| A running node's settings changed | They apply at its next start | Restarting it: an edit of a common key would stop the whole host with no safety check |
| Exit code of a permanent failure | 2, which installed units already exclude from restarts | A new code needs new units |

A refusal by all members for the cluster ID, the certificate or the version stays restartable, since the members may be the
side that changes, as in an upgrade.

## The ahead-of-time cache

The cache's key had the JDK's path and the modification time of its `release` file, and nothing of the CPU. It now has the CPU's model
and flags, the content of `release`, and the size and time of `libjvm`. Training used to delete all other caches, so two CPU models with one
home directory would have deleted each other's; it now deletes only those of its own model. The SIGILL itself was not reproduced.
[Later](compilation-policy.md) the caches lost their machine code, and the key the CPU model.
