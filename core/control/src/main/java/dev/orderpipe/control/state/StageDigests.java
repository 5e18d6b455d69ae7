package dev.orderpipe.control.state;

/** The three stages' batch digests at one index. */
public record StageDigests(long order, long risk, long reply) {}
