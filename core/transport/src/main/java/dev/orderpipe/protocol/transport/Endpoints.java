package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Principals;

/** The numbering of an envelope's source and destination: nodes, then groups, then clients. */
final class Endpoints {
  private static final int FIRST_GROUP = NodeId.COUNT;
  static final int FIRST_CLIENT = FIRST_GROUP + Role.ALL.size();

  static final int COUNT = FIRST_CLIENT + Principals.CLIENT_COUNT;

  private Endpoints() {}

  static int ofNode(NodeId node) {
    return node.index();
  }

  static int ofGroup(Role role) {
    return FIRST_GROUP + role.index();
  }

  static int ofClient(int principal) {
    return FIRST_CLIENT + Principals.requireValid(principal);
  }

  static boolean isNode(int endpoint) {
    return endpoint < FIRST_GROUP;
  }

  static boolean isClient(int endpoint) {
    return Principals.isValid(toPrincipal(endpoint));
  }

  static Role toRole(int groupEndpoint) {
    return Role.ALL.get(groupEndpoint - FIRST_GROUP);
  }

  static int toPrincipal(int endpoint) {
    return endpoint - FIRST_CLIENT;
  }
}
