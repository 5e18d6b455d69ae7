package dev.orderpipe.control.replacement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.slot.SlotMessage.HostRequest;
import dev.orderpipe.protocol.slot.SlotMessage.HostResponse;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostSelectionTest {
  private static final List<InetAddress> HOSTS =
      List.of(InetAddress.ofLiteral("192.0.2.1"), InetAddress.ofLiteral("192.0.2.2"));

  /** Host 0 runs one node and is saturated. Host 1 is not, and the capacity is 4. */
  @ParameterizedTest
  @CsvSource({"3, true, [1]", "4, true, [0]", "4, false, []"})
  void takesASaturatedHostOnlyAsTheLastResort(
      int secondNodeCount, boolean acceptsSaturated, String expectedHosts) {
    HostSelection selection =
        new HostSelection(NodeId.of(Role.RISK, 0), HOSTS, 4, acceptsSaturated, /* firstNonce= */ 0);
    selection.onResponse(new HostResponse(0, 1, /* reserved= */ false, /* saturated= */ true));
    selection.onResponse(new HostResponse(1, secondNodeCount, /* reserved= */ false));
    List<Long> reservations = new ArrayList<>();
    selection.sendRequests(
        (request, _) -> {
          if (request.maxNodeCount() != HostRequest.QUERY) {
            reservations.add(request.nonce());
          }
        },
        /* openOrderCapacity= */ 0,
        /* nowNs= */ 0);

    assertThat(reservations).hasToString(expectedHosts);
  }
}
