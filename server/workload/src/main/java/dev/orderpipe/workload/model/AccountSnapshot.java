package dev.orderpipe.workload.model;

/** The state of one account, as the cluster reported it or as the model has it. */
public record AccountSnapshot(
    long balance, long exposure, long filledExposure, long openOrderCount) {}
