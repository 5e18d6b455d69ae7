package dev.orderpipe.supervisor.node;

import dev.orderpipe.node.NodeSettings;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.supervisor.support.Logging;
import dev.orderpipe.warmup.WarmUp;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.slf4j.LoggerFactory;

/** Lets a command compile its code against a private pipeline, before it sends real requests. */
public final class ToolWarmUp {
  /** Sends requests to the test cluster in a directory. */
  public interface Client {
    void sendRequests(ClusterDirectory directory) throws IOException;
  }

  private ToolWarmUp() {}

  public static void warmUpProcess(ClusterConfig model, Client client) throws IOException {
    Path directory = Files.createTempDirectory("orderpipe-warm-up-");
    try (Closeable _ = Logging.muteThread();
        WarmUp warmUp =
            new WarmUp(model, NodeSettings.createDefault(model, 0).profile(), directory)) {
      FutureTask<Boolean> task =
          new FutureTask<>(
              () -> {
                client.sendRequests(new ClusterDirectory(directory));
                return true;
              });
      Thread.ofPlatform().name("warm-up-client").daemon().start(task);
      warmUp.serveUntil(task::isDone);
      if (task.state() == Future.State.FAILED) {
        throw new IOException(task.exceptionNow());
      }
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(ToolWarmUp.class)
          .warn("The warm-up failed, so the first requests will be slower: {}", e.toString());
    } finally {
      FileTrees.deleteTree(directory);
    }
  }
}
