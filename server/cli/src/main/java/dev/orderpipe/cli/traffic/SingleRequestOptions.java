package dev.orderpipe.cli.traffic;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.QueryException;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * What the commands that send one request through an operator session share, as a picocli mixin.
 */
final class SingleRequestOptions {
  @Mixin private DirectoryParameter directory;
  @Mixin private TimeoutOption timeoutOption;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  Path getDirectory() {
    return directory.getDirectory().path();
  }

  Duration getTimeout() {
    return timeoutOption.getTimeout();
  }

  GatewayClient connectOperator() throws IOException {
    GatewaySettings settings = GatewaySettings.DEFAULT.withRequestTimeout(getTimeout());
    return GatewayClient.connect(ClusterAccess.readOperator(getDirectory()), settings);
  }

  Result sendRequest(Request request) throws IOException {
    try (GatewayClient client = connectOperator()) {
      return client.submit(request).join();
    }
  }

  /** Fails the command unless {@code reason} is that of an answered query of {@code account}. */
  static void checkQuery(long account, Reason reason) {
    if (reason == Reason.UNKNOWN_ACCOUNT) {
      throw CommandException.forFailure(
          "account " + AccountIds.format(account) + " does not exist");
    }
    if (reason != Reason.OK) {
      throw CommandException.forFailure("the cluster did not answer the query: " + reason);
    }
  }

  static <T> List<T> awaitList(long account, CompletableFuture<List<T>> pages) {
    try {
      return pages.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof QueryException failure) {
        checkQuery(account, failure.getReason());
      }
      throw e;
    }
  }

  boolean printsJson() {
    return json;
  }

  String formatFields(ObjectNode fields) {
    if (json) {
      return fields.toString();
    }
    return fields
        .propertyStream()
        .map(field -> field.getKey() + "=" + field.getValue().asText())
        .collect(Collectors.joining(" "));
  }
}
