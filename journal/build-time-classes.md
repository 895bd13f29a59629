# Classes that the build generates

## Problem

The ahead-of-time cache keeps method profiles, but none of a hidden class, and it drops hidden classes from the receiver types of all other profiles. Lambdas, pattern switches, the methods of
records, string concatenations and the codecs were all hidden classes or method handles. In a log of `-Xlog:deoptimization` on four nodes, during a pause, a drain, an addition and an election, 147 of 201
deoptimizations were type checks, and about a third of the 50 most common sites were in such classes. Code from C1 also allocates each capturing lambda through a native call of `Unsafe.allocateInstance`.

The first use of a switch, of a record's method or of a codec generated a class on the event loop, with a class generator that was itself interpreted.

## Options

| Option | Verdict |
|---|---|
| Write anonymous classes and `instanceof` chains in the hot paths | The project has 4,400 lambdas, and the next change would undo it |
| R8's desugaring | Not tried. It is made for Android, where a record stops being one, and the codecs are derived from records |
| `Lookup.defineClass` for the codecs | Not tried: the cache takes only classes from jars |
| **Rewrite the jars after Maven has built them** | Chosen. `cli/desugar` has 560 lines on the JDK's class file API |

`bin/lib/build.sh` runs it, so `bin/epochstore`, `bin/package` and all tests on real processes have the rewritten jars. Maven's own jars, the client library among them, and the unit tests keep the JVM's classes,
which behave the same. `DesugarerTest` compares the two. A switch with constant labels, a serializable lambda and the libraries' jars are left alone.

- A record's hash code is the JDK's, so that hash tables keep their order.
- A codec class exists for each version of each record that has an encoding. Its component codecs are still constants, which `RecordCodecGenerator` hands to its static initializer. Deriving them
  inside the initializer would hold class initialization locks during reflection.
- C2 trusts the final fields of hidden classes and records only. The two codecs that captured another codec in a lambda became records, so that their calls are still inlined.

## Own gain

4 nodes and a fifth that is added, with 3 members on 5 CPUs of an idle 32-vCPU Zen 3 guest, at 90,000 ops/s with TLS and the events above. The JVM options are those before
[compilation-policy](compilation-policy.md), with the nodes' thresholds on the members. One run each, side by side; times are sums over the nodes.

| | Hidden classes | Classes in the jars |
|---|---|---|
| Deoptimizations of one node during the events | 27 | 16 |
| Compilations with profiling before the events, for one node | 1,758 | 1,196 |
| C2 until the end of the warm-up; during the events (s) | 18.3; 9.1 | 15.4; 8.1 |
| Other threads in the warm-up; during the events (s) | 33.7; 73.1 | 33.9; 75.3 |
| GET p99 in the drain's second (ms) | 87 | 69 |

Alone it removes a third of the deoptimizations and a seventh of C2's work, and no CPU time of the loops. Its larger effect is that it permits a policy without uncommon traps: C2 gives up its
intrinsic for `Unsafe.allocateInstance` under that policy, which is why [jvm-options](jvm-options.md) had rejected it. The project's jars grow to a little over twice their size.
