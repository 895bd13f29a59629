package io.epochstore.node.membership;

/** What the two kinds of prober report to the {@link MajorityCheck}. */
interface ProbeListener {
    /** Returns the sequence of a probe that is about to be created. It is above that of every earlier probe. */
    long startProbe();

    /** Called after {@link ProbedMembers} has recorded answers. */
    void handleAnswers();

    void handleDatagramTimeout();

    void handleMembershipChange();
}
