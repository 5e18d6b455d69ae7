package dev.orderpipe.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import dev.orderpipe.gateway.auth.AccountSet;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.fix.ResendHistory.Event;
import dev.orderpipe.gateway.fix.ResendHistory.Fault;
import dev.orderpipe.gateway.fix.ResendHistory.Settings;
import dev.orderpipe.gateway.fix.session.SessionContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.slf4j.LoggerFactory;

/** Enumerates the interleavings of an order, its resend through another gateway, and closes. */
class FixResendHistoryTest {
  private static final int MAX_CLOSE_COUNT = 3;
  private static final List<Boolean> BOOLEANS = List.of(false, true);
  private static final List<List<Event>> SCHEDULES = listSchedules();
  private static final Logger SESSION_LOGGER =
      (Logger) LoggerFactory.getLogger(SessionContext.class.getPackageName());

  @TempDir private Path directory;

  @BeforeAll
  static void disableSessionLog() {
    SESSION_LOGGER.setLevel(Level.OFF);
  }

  @AfterAll
  static void restoreSessionLog() {
    SESSION_LOGGER.setLevel(null);
  }

  @ParameterizedTest
  @EnumSource
  void noOrderIsExecutedTwiceOrReportedWrongly(Fault fault) throws IOException {
    Map<String, String> examplesByViolation = new TreeMap<>();
    for (boolean reusesIds : BOOLEANS) {
      ClientRegistry clients = new ClientRegistry(directory.resolve("reuses-ids-" + reusesIds));
      String password =
          clients.addClient("desk-a", new Permissions(AccountSet.parse("1"), Set.of()), reusesIds);
      for (Settings settings : listSettings(fault)) {
        ResendHistory history = new ResendHistory(settings, clients, password);
        for (List<Event> events : SCHEDULES) {
          history.runEvents(events);
          String violation = findViolation(history, settings, events);
          if (violation != null) {
            examplesByViolation.putIfAbsent(
                violation + ", reusesIds=" + reusesIds,
                "%s %s %s%n".formatted(settings, events, history.reports));
          }
        }
      }
    }
    assertThat(examplesByViolation).isEmpty();
  }

  private static String findViolation(
      ResendHistory history, Settings settings, List<Event> events) {
    int executionCount = history.getExecutionCount();
    long acceptedCount = countReports(history, "|150=0|");
    long rejectedCount = countReports(history, "|150=8|");
    long pendingCount = countReports(history, "|150=A|");
    if (acceptedCount + rejectedCount + pendingCount != history.reports.size()) {
      return "no report";
    } else if (executionCount > 1) {
      return "executed twice";
    } else if (executionCount == 1 && rejectedCount > 0) {
      return "executed and rejected";
    } else if (executionCount == 0 && acceptedCount > 0) {
      return "accepted but not executed";
    }
    boolean needsDecisions =
        settings.fault() == Fault.NONE
            && settings.clientSkewSeconds() >= 0
            && events.lastIndexOf(Event.CLOSE_DAY) < events.indexOf(Event.SEND_ORIGINAL);
    return needsDecisions && pendingCount > 0 ? "pending without a later close" : null;
  }

  private static long countReports(ResendHistory history, String field) {
    return history.reports.stream().filter(text -> text != null && text.contains(field)).count();
  }

  private static List<Settings> listSettings(Fault fault) {
    List<Settings> settings = new ArrayList<>();
    for (int skewSeconds :
        fault == Fault.NONE ? List.of(-60, -7, 0, 7, 17, 100) : List.of(-7, 22)) {
      for (boolean marksResend : BOOLEANS) {
        for (boolean hasConflict : BOOLEANS) {
          settings.add(new Settings(fault, skewSeconds, marksResend, hasConflict));
        }
      }
    }
    return settings;
  }

  private static List<List<Event>> listSchedules() {
    return interleaveEvents(
            List.of(Event.SEND_ORIGINAL, Event.READ_ORIGINAL, Event.DECIDE_ORIGINAL),
            List.of(Event.SEND_RESEND, Event.READ_RESEND, Event.DECIDE_RESEND))
        .filter(events -> events.getFirst() == Event.SEND_ORIGINAL)
        .flatMap(
            events ->
                IntStream.rangeClosed(0, MAX_CLOSE_COUNT)
                    .mapToObj(count -> Collections.nCopies(count, Event.CLOSE_DAY))
                    .flatMap(closes -> interleaveEvents(events, closes)))
        .toList();
  }

  private static Stream<List<Event>> interleaveEvents(List<Event> first, List<Event> second) {
    if (first.isEmpty() || second.isEmpty()) {
      return Stream.of(first.isEmpty() ? second : first);
    }
    return Stream.concat(interleaveAfterHead(first, second), interleaveAfterHead(second, first));
  }

  private static Stream<List<Event>> interleaveAfterHead(List<Event> first, List<Event> second) {
    return interleaveEvents(first.subList(1, first.size()), second)
        .map(tail -> Stream.concat(Stream.of(first.getFirst()), tail.stream()).toList());
  }
}
