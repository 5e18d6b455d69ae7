package dev.orderpipe.cli.gateway;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.cli.traffic.TimeoutOption;
import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.gateway.GatewayServer;
import dev.orderpipe.gateway.GatewayServer.FixSettings;
import dev.orderpipe.gateway.GatewayServer.FrontEnds;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.fix.order.FieldPolicy;
import dev.orderpipe.gateway.fix.store.StoreDirectory;
import dev.orderpipe.gateway.fix.warmup.FixWarmUp;
import dev.orderpipe.gateway.http.HttpWarmUp;
import dev.orderpipe.supervisor.GatewayLock;
import dev.orderpipe.supervisor.storage.PublicFiles;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.supervisor.support.Logging;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code gateway} command. */
@Command(name = "gateway", description = "Serve FIX and HTTP clients, in the foreground.")
public final class GatewayCommand implements Callable<Integer> {
  private static final long STOP_TIMEOUT_SECONDS = 60;

  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;
  @Mixin private ListenOptions listenOptions;
  @Mixin private StoreOptions storeOptions;
  @Mixin private TimeoutOption timeoutOption;

  @Option(
      names = "--id",
      paramLabel = "N",
      required = true,
      description = "The gateway ID. It fences any other process that uses this ID.")
  private int gatewayId;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      defaultValue = "${env:ORDERPIPE_WARM_UP_SECONDS:-2}",
      description =
          "Compile each front end for this long before connecting. Default: ${DEFAULT-VALUE}.")
  private int warmUpSeconds;

  @Option(
      names = "--ignore-fix-tags",
      paramLabel = "TAG",
      split = ",",
      description = "FIX fields to accept and ignore, beyond the informational ones.")
  private Set<Integer> ignoredTags = new HashSet<>();

  @Override
  public Integer call() throws IOException {
    ListenOptions.Endpoints endpoints = listenOptions.createEndpoints();
    GatewaySettings settings =
        GatewaySettings.DEFAULT.withRequestTimeout(timeoutOption.getTimeout());
    ClusterAccess access = readAccess();
    PublicFiles.revokeAccess(directory.getDirectory());
    ClientRegistry clients = readClients();

    FieldPolicy policy = createFieldPolicy(access);
    FixSettings fix = endpoints.fix() == null ? null : new FixSettings(endpoints.fix(), policy);
    StoreDirectory stores =
        storeOptions.openStores(
            directory.getDirectory().path(), gatewayId, /* servesFix= */ fix != null);
    var frontEnds = new FrontEnds(fix, endpoints.http(), endpoints.metrics(), clients, stores);
    CompletableFuture<Void> completion = new CompletableFuture<>();
    try (stores;
        Closeable _ = lockClients();
        GatewayServer server = new GatewayServer()) {
      if (warmUpSeconds > 0) {
        warmUp(frontEnds);
      }
      stopOnShutdown(server, completion);
      server.setDataLossHandler(
          new LostDecisionWriter(directory.getDirectory().getLogDirectory(), access.principal()));
      String stopCause =
          server.serveClients(access, settings, frontEnds, () -> reportReadiness(endpoints));
      if (stopCause != null) {
        throw CommandException.forFencedNode(stopCause);
      }
      return 0;
    } finally {
      completion.complete(null);
    }
  }

  /** After SIGTERM, the clients are logged out and the stores are synced. */
  private static void stopOnShutdown(GatewayServer server, CompletableFuture<Void> completion) {
    Runnable hook =
        () -> {
          server.requestStop();
          completion.completeOnTimeout(null, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook, "stop-gateway"));
  }

  /** A gateway also runs from a read-only directory. */
  private Closeable lockClients() {
    try {
      return GatewayLock.acquireLock(directory.getDirectory().path());
    } catch (IOException e) {
      spec.commandLine()
          .getErr()
          .println("warning: a backup cannot confirm this directory's clients: " + e);
      return () -> {};
    }
  }

  private void warmUp(FrontEnds frontEnds) {
    try {
      Path scratchDirectory = Files.createTempDirectory("orderpipe-warm-up-");
      try {
        Duration duration = Duration.ofSeconds(warmUpSeconds);
        if (frontEnds.http() != null) {
          HttpWarmUp.sendTraffic(duration, scratchDirectory);
        }
        if (frontEnds.fix() != null) {
          FixWarmUp.sendTraffic(frontEnds.fix().fieldPolicy(), duration, scratchDirectory);
        }
      } finally {
        FileTrees.deleteTree(scratchDirectory);
      }
    } catch (IOException e) {
      spec.commandLine()
          .getErr()
          .println("warning: the warm-up failed, so the first requests will be slower: " + e);
    }
  }

  private void reportReadiness(ListenOptions.Endpoints endpoints) {
    Logging.logEventsToConsole();
    spec.commandLine()
        .getOut()
        .printf(
            "Gateway %d is ready. FIX: %s. HTTP: %s.%n",
            gatewayId,
            Objects.toString(endpoints.fix(), "off"),
            Objects.toString(endpoints.http(), "off"));
  }

  private FieldPolicy createFieldPolicy(ClusterAccess access) {
    try {
      return new FieldPolicy(access.config().currency(), ignoredTags);
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput("invalid --ignore-fix-tags: " + e.getMessage());
    }
  }

  private ClusterAccess readAccess() throws IOException {
    try {
      return ClusterAccess.readGateway(directory.getDirectory().path(), gatewayId);
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput("invalid --id: " + e.getMessage());
    }
  }

  private ClientRegistry readClients() throws IOException {
    Path path = directory.getDirectory().path();
    ClientRegistry clients = new ClientRegistry(path);
    if (clients.checkFiles() == 0) {
      throw CommandException.forBadInput(
          path + " has no clients; add one with 'orderpipe add-client'");
    }
    return clients;
  }
}
