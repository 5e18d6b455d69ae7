package dev.orderpipe.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortReservationsTest {
  private static final int RESERVATION_COUNT = 40;
  private static final int PORT_COUNT = 32;

  @Test
  void neverReturnsAReservedPortThatIsUnbound() {
    IntStream ports =
        IntStream.generate(() -> PortReservations.reservePorts(PORT_COUNT))
            .limit(RESERVATION_COUNT)
            .flatMap(basePort -> IntStream.range(basePort, basePort + PORT_COUNT));

    assertThat(ports.distinct().count()).isEqualTo(RESERVATION_COUNT * PORT_COUNT);
  }
}
