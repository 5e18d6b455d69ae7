package dev.orderpipe.cli.traffic;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import java.io.IOException;
import java.util.stream.Collectors;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * What the commands that send one request through an operator session share, as a picocli mixin.
 */
final class SingleRequestOptions {
  @Mixin private DirectoryParameter directory;
  @Mixin private TimeoutOption timeoutOption;

  @Option(names = "--json", description = "Print a JSON object.")
  private boolean json;

  Result sendRequest(Request request) throws IOException {
    GatewaySettings settings =
        GatewaySettings.DEFAULT.withRequestTimeout(timeoutOption.getTimeout());
    ClusterAccess access = ClusterAccess.readOperator(directory.getDirectory().path());
    try (GatewayClient client = GatewayClient.connect(access, settings)) {
      return client.submit(request).join();
    }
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
