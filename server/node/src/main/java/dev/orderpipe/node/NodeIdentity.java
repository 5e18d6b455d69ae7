package dev.orderpipe.node;

import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;

/** Which node of which cluster a process runs. {@code pid} appears in its status reports. */
public record NodeIdentity(ClusterConfig cluster, NodeConfig node, KeySource nodeKey, long pid) {}
