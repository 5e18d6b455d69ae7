package dev.orderpipe.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.events.EventRing;
import dev.orderpipe.gateway.fix.order.FieldPolicy;
import dev.orderpipe.gateway.fix.store.StoreDirectory;
import dev.orderpipe.gateway.net.Endpoint;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.PartitionConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayServerTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final List<DatagramChannel> nodeSockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    for (DatagramChannel socket : nodeSockets) {
      socket.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aGatewayWhosePortIsInUseSendsNothingToTheCluster(boolean isFixPort, @TempDir Path directory)
      throws IOException {
    ClusterAccess access = bindNodeSockets();
    try (ServerSocketChannel holder = ServerSocketChannel.open().bind(ANY_PORT)) {
      Endpoint endpoint = new Endpoint((InetSocketAddress) holder.getLocalAddress(), null);
      StoreDirectory stores = new StoreDirectory(directory, 1 << 20, EventRing.MIN_BYTES);
      var fix = new GatewayServer.FixSettings(endpoint, new FieldPolicy("EUR", Set.of()));
      var frontEnds =
          new GatewayServer.FrontEnds(
              isFixPort ? fix : null,
              isFixPort ? null : endpoint,
              null,
              new ClientRegistry(directory),
              stores);

      Throwable failure;
      try (stores;
          GatewayServer server = new GatewayServer()) {
        failure =
            catchThrowable(
                () -> server.serveClients(access, GatewaySettings.DEFAULT, frontEnds, () -> {}));
      }

      for (DatagramChannel socket : nodeSockets) {
        assertThat(socket.receive(ByteBuffer.allocate(1))).isNull();
      }
      assertThat(failure).hasMessageStartingWith("cannot listen on");
    }
  }

  private ClusterAccess bindNodeSockets() throws IOException {
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (int index = 0; index < NodeId.COUNT; index++) {
      DatagramChannel socket = DatagramChannel.open().bind(ANY_PORT);
      nodeSockets.add(socket);
      socket.configureBlocking(false);
      addresses.add((InetSocketAddress) socket.getLocalAddress());
    }
    ClusterConfig config =
        ClusterConfig.createDefault(1, 100, 1, List.of(new PartitionConfig(addresses)));
    return new ClusterAccess(config, 1, Key.generate(new SplittableRandom(1)));
  }
}
