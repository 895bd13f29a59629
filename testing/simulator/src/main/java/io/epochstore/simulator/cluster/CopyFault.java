package io.epochstore.simulator.cluster;

/** The ways in which a copy becomes faulty, other than damage that its store still lists. In ascending severity. */
public enum CopyFault {
    /** The ledger learns of the loss: an empty disk, or records that recovery reports as lost. */
    DETECTED_LOSS,
    /** An operator has declared the node lost. */
    DECLARED_LOSS,
    /** An old disk, a node that runs twice, or a record that was damaged before any checkpoint listed it. */
    UNDETECTED_LOSS;

    public CopyFault combineWith(CopyFault other) {
        return compareTo(other) >= 0 ? this : other;
    }
}
