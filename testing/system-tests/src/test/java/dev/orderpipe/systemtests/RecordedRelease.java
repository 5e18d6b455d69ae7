package dev.orderpipe.systemtests;

import static dev.orderpipe.systemtests.CsvRows.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.record.Side;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import org.apache.commons.csv.CSVRecord;

/** An unpacked fixture of {@code record-release}. */
record RecordedRelease(Path directory) {
  /** The prefixes of the IDs of each day, oldest first. Only the last day is open. */
  private static final List<String> PREFIXES = List.of("E", "F", "G", "H", "A", "B", "C");

  /** A request of the fixture. {@code sequence} is 0 if the release gave no decision. */
  record Row(CSVRecord fields, String reason, long sequence) {
    String getId() {
      return fields.get("id");
    }

    long getAccount() {
      return Long.parseLong(fields.get("account"));
    }

    String getType() {
      return fields.get("type");
    }

    long getQuantity() {
      return Long.parseLong(fields.get("quantity"));
    }

    long getMoney(String column) {
      return new BigDecimal(fields.get(column)).movePointRight(4).longValueExact();
    }

    boolean isOfOpenDay() {
      return getId().matches("[BC].*");
    }

    boolean isOfPreviousDay() {
      return getId().startsWith("A");
    }

    /** Returns the request without a day. */
    Request createRequest() {
      Request request = new Request();
      String orderId = fields.get("order_id");
      return switch (getType()) {
        case "order" ->
            request.setOrder(
                getAccount(),
                getId(),
                fields.get("symbol"),
                Side.valueOf(fields.get("side").toUpperCase(Locale.ROOT)),
                getQuantity(),
                getMoney("price"));
        case "cancel" -> request.setCancel(getAccount(), getId(), orderId);
        case "fill" ->
            request.setFill(getAccount(), getId(), orderId, getQuantity(), getMoney("price"));
        case "deposit" -> request.setDeposit(getAccount(), getId(), getMoney("amount"));
        case "withdrawal" -> request.setWithdrawal(getAccount(), getId(), getMoney("amount"));
        case "settlement" -> request.setSettlement(getAccount(), getId(), getMoney("amount"));
        default -> request.setMassCancel(getAccount(), getId());
      };
    }
  }

  static RecordedRelease unpack(String name, Path directory) throws Exception {
    Path archive =
        Path.of(RecordedRelease.class.getResource("/releases/" + name + ".tar.gz").toURI());
    ProcessBuilder tar = new ProcessBuilder("tar", "-xzf", archive.toString());
    assertThat(tar.directory(directory.toFile()).start().waitFor()).isZero();
    return new RecordedRelease(directory);
  }

  ClusterDirectory getCluster() {
    return new ClusterDirectory(directory.resolve("cluster"));
  }

  /** Returns a time shortly after the SIGKILL. */
  Instant readTime() throws IOException {
    return Instant.ofEpochSecond(
        Long.parseLong(Files.readString(directory.resolve("recorded-at.txt")).strip()));
  }

  /** Returns all requests in the order in which they were sent. */
  List<Row> readRequests() throws IOException {
    List<Row> rows = new ArrayList<>();
    for (String prefix : PREFIXES) {
      Path file = directory.resolve("requests-" + prefix + ".csv");
      if (Files.exists(file)) {
        Iterator<CSVRecord> results =
            readRows(directory.resolve("results-" + prefix + ".csv")).iterator();
        for (CSVRecord request : readRows(file)) {
          CSVRecord result = results.next();
          String sequence = result.get("sequence");
          rows.add(
              new Row(
                  request,
                  result.get("reason"),
                  sequence.isEmpty() ? 0 : Long.parseLong(sequence)));
        }
      }
    }
    return rows;
  }
}
