package dev.orderpipe.benchmarks.aeron;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.IntStream;

/** The endpoints of the peer cluster, on consecutive ports from {@code basePort}. */
record AeronEndpoints(List<String> hosts, int basePort) {
  static final int MEMBER_COUNT = 3;

  /** The index of the load process in {@code hosts}. A member's index is its ID. */
  static final int LOAD_INDEX = MEMBER_COUNT;

  // A member's endpoints are, in this order: ingress, consensus, log, catch-up and archive.
  private static final int ENDPOINTS_PER_MEMBER = 5;
  private static final int INGRESS_INDEX = 0;
  private static final int ARCHIVE_INDEX = 4;

  /** The interface parameter binds sending sockets to the host, not to the wildcard address. */
  String getChannel(int hostIndex) {
    return "aeron:udp?interface=" + hosts.get(hostIndex);
  }

  String getEphemeralChannel(int hostIndex) {
    return getChannel(hostIndex) + "|endpoint=" + hosts.get(hostIndex) + ":0";
  }

  String getArchive(int memberId) {
    return getEndpoint(memberId, ARCHIVE_INDEX);
  }

  String getEgress(int sessionIndex) {
    return getEndpoint(LOAD_INDEX, sessionIndex);
  }

  String formatIngressEndpoints() {
    return IntStream.range(0, MEMBER_COUNT)
        .mapToObj(memberId -> memberId + "=" + getEndpoint(memberId, INGRESS_INDEX))
        .collect(joining(","));
  }

  String formatMembers() {
    return IntStream.range(0, MEMBER_COUNT).mapToObj(this::formatMember).collect(joining("|"));
  }

  private String formatMember(int memberId) {
    return IntStream.range(0, ENDPOINTS_PER_MEMBER)
        .mapToObj(index -> getEndpoint(memberId, index))
        .collect(joining(",", memberId + ",", ""));
  }

  private String getEndpoint(int memberId, int index) {
    return hosts.get(memberId) + ":" + (basePort + memberId * ENDPOINTS_PER_MEMBER + index);
  }
}
