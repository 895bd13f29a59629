/**
 * The scenarios of {@code epochstore bench overload}. Each overloads a new local cluster in one way, and compares its
 * figures with fixed targets. {@link io.epochstore.bench.overload.ScenarioRun} provides the clients, and adds the checks
 * that all scenarios share: no wrong answer, no lost blob, no operation without a result, and bounded memory.
 */
package io.epochstore.bench.overload;
