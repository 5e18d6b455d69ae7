package dev.orderpipe.recorder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class SubscriberTableTest {
  @Test
  void waitingSubscribersLeaveRoomForTwoPeers() throws IOException {
    SubscriberTable table = new SubscriberTable();
    SubscriberTable.Subscriber first = table.admitSubscriber(1, true, false, 0);
    for (int id = 2; id <= 8; id++) {
      table.admitSubscriber(id, true, false, 0);
    }
    table.admitSubscriber(9, false, false, 0);
    assertThatThrownBy(() -> table.admitSubscriber(9, true, false, 0))
        .hasMessageContaining("serves 8");

    table.admitSubscriber(10, false, false, 0);
    table.admitSubscriber(11, false, false, 0);
    assertThatThrownBy(() -> table.admitSubscriber(12, false, false, 0))
        .hasMessageContaining("serves 10");
    assertThat(table.admitSubscriber(1, true, false, 0)).isSameAs(first);
  }

  @Test
  void subscriberWithoutAnotherSequencerDisplacesARedundantOne() throws IOException {
    SubscriberTable table = new SubscriberTable();
    for (int id = 1; id <= 8; id++) {
      table.admitSubscriber(id, true, /* isRedundant= */ id == 5, 0);
    }
    assertThatThrownBy(() -> table.admitSubscriber(9, true, /* isRedundant= */ true, 0))
        .hasMessageContaining("serves 8");

    table.admitSubscriber(9, true, /* isRedundant= */ false, 0);

    assertThatThrownBy(() -> table.admitSubscriber(5, true, /* isRedundant= */ true, 0))
        .hasMessageContaining("serves 8");
    assertThatThrownBy(() -> table.admitSubscriber(10, true, /* isRedundant= */ false, 0))
        .hasMessageContaining("serves 8");
  }
}
