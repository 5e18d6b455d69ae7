package dev.orderpipe.node.status;

import dev.orderpipe.protocol.NodeStatus;
import java.util.SortedMap;

/** A node's answer to a status request. {@code metrics} is empty unless it was requested. */
public record NodeReport(long pid, NodeStatus status, SortedMap<String, Long> metrics) {}
