# Runs of release 0.4.0 on separate machines

## The questions

The [first run with events](where-time-goes.md) served 78% of the load. Its causes were fixed with the simulator and on one machine, where a few client instances batch their requests,
all nodes share one disk, and no more than about 20 nodes can carry load. That cannot answer these:

1. With fencing by partition, longer admission and direct probes, does the unchanged `fleet.json` run without failures for 10,000 separate clients, and are its operations accepted?
2. Do 10,000 clients that start within 10 s reach the full rate? Does a rack's power loss, or a tenth of the machines at a quarter of their speed, fail an operation?
3. At a quarter of the load, what does a PUT wait for, and does `majority_probe_rate` change it?

They need the full size: 260 storage machines with 2 cores, 5 ledger members with 4, and the generators. Those get 120 machines with 4 cores, since 96 were saturated.

4. Do 1,000 nodes with 65,536 partitions start, and carry 100,000 ops/s with TLS through `thousand-nodes.json`? With one JVM for each node the compilers saturated the machines. So four nodes share a JVM, and two JVMs a
   machine with 4 cores: 135 machines, and 32 for the generators.
