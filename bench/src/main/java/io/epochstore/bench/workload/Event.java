package io.epochstore.bench.workload;

/**
 * An operator request or a fault.
 *
 * @param index the position in the run, whose events are ordered by {@code atSeconds}
 * @param count the number of processes; {@link #ALL} for every process of a label
 * @param selectedLabel the label of {@link Selector#LABEL}, and otherwise empty
 * @param label the label that this event defines, or empty
 * @param ledgerCount the ledger members that a partition cuts off along with the selection
 */
public record Event(
        int index,
        double atSeconds,
        Action action,
        int count,
        Selector selector,
        String selectedLabel,
        String label,
        double durationSeconds,
        int ledgerCount,
        boolean isRefusalExpected) {
    public static final int ALL = Integer.MAX_VALUE;

    /** Whether this event acts on the processes that {@code earlier} selects. */
    public boolean selectsLabelOf(Event earlier) {
        return selector == Selector.LABEL && earlier.index < index && earlier.label.equals(selectedLabel);
    }

    /** Whether {@code earlier} defines or selects the label that this event selects. */
    public boolean dependsOn(Event earlier) {
        return selectsLabelOf(earlier)
                || (selector == Selector.LABEL && earlier.index < index && earlier.selectedLabel.equals(selectedLabel));
    }
}
