package dev.orderpipe.cli.traffic;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.workload.latency.SecondHistogram;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The result of one share whose checker found no violation. Its file format is JSON. */
record ShareReport(
    Run run,
    Share share,
    long decidedRate,
    long checkedCount,
    long uncheckedCount,
    List<SecondHistogram> seconds) {
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

  /** What all shares of one run have in common. */
  record Run(
      long clusterId,
      long measurementStartEpochSeconds,
      List<Integer> phaseSeconds,
      long timeoutSeconds) {}

  static ShareReport readFrom(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    if (bytes.length == 0) {
      throw CommandException.forFailure(file + " is empty: its run failed or has not finished");
    }
    try {
      return JSON.readValue(bytes, ShareReport.class);
    } catch (JacksonException e) {
      throw CommandException.forBadInput(
          file + " is not a report of 'bench': " + e.getOriginalMessage());
    }
  }

  void writeTo(OutputStream output) throws IOException {
    JSON.writeValue(output, this);
  }
}
