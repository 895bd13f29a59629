package io.epochstore.node.sync;

/**
 * Runs an action when its count reaches 0. The count starts at 1, for the code that starts the steps, so that a step
 * which completes at once cannot end it early.
 */
final class Countdown {
    private final Runnable action;
    private int count = 1;

    Countdown(Runnable action) {
        this.action = action;
    }

    void increment() {
        count++;
    }

    void decrement() {
        if (--count == 0) {
            action.run();
        }
    }
}
