package dev.orderpipe.workload.generator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.record.RecordType;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  private static final int REQUEST_COUNT = 100_000;

  private final Workload workload = createWorkload(1, TrafficProfile.STANDARD);

  @Test
  void counterIdsEndWithTheDecimalKey() {
    RequestId ids =
        new RequestId(new Workload(1, Traffic.STANDARD, new Range(1, 1), new Range(1, 1)));
    int counterCount = 0;
    for (long key = 0; key < 1_000_000_000_000L; key += 1 + key / 100) {
      String id = ids.moveTo(key).toString();
      if (id.contains(".")) {
        assertThat(id).isEqualTo("1." + key);
        counterCount++;
      }
    }
    assertThat(counterCount).isGreaterThan(1000);
  }

  @Test
  void generatesTheStandardMix() {
    Map<RecordType, Long> counts = countBy(workload, GeneratedRequest::getType);

    assertThat(counts.get(RecordType.ORDER)).isBetween(52_000L, 53_000L);
    assertThat(counts.get(RecordType.CANCEL)).isBetween(45_000L, 46_000L);
    assertThat(counts.get(RecordType.DEPOSIT)).isBetween(2_000L, 2_200L);
  }

  /** Figures of different releases are comparable only while this holds. */
  @Test
  void keepsTheStandardRequestsUnchanged() {
    GeneratedRequest request = new GeneratedRequest(workload);
    long hash = 0;
    for (int number = 0; number < REQUEST_COUNT; number += 7) {
      String symbol =
          request.moveTo(number).getType() == RecordType.ORDER ? request.getSymbol() : "";
      hash =
          31 * hash
              + List.of(
                      request.toString(),
                      symbol,
                      request.isBuy(),
                      request.getQuantity(),
                      request.getPrice(),
                      request.getAmount())
                  .hashCode();
    }

    assertThat(hash).isEqualTo(-843915802132327770L);
  }

  @Test
  void repeatsAnIdOnlyInRetries() {
    assertThat(collectIds(workload))
        .hasSize(99_000)
        .allMatch(FieldRules::isValidId)
        .anyMatch(id -> id.matches("\\p{XDigit}{64}"))
        .anyMatch(id -> id.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}"))
        .anyMatch(id -> id.matches("1\\.[0-9]+"));
  }

  @Test
  void derivesAllIdsFromTheSeed() {
    Set<String> ids = collectIds(workload);

    assertThat(ids.equals(collectIds(createWorkload(1, TrafficProfile.STANDARD)))).isTrue();
    assertThat(collectIds(createWorkload(2, TrafficProfile.STANDARD))).noneMatch(ids::contains);
  }

  @Test
  void usesAccountsAndGatewaysUnevenly() {
    Map<Integer, Long> byGateway = countBy(workload, GeneratedRequest::getGatewayId);

    assertThat(byGateway).hasSize(20);
    assertThat(Collections.max(byGateway.values()))
        .isGreaterThan(3 * Collections.min(byGateway.values()));
    assertThat(getHottestAccountShare(workload)).isCloseTo(0.086, within(0.01));
    assertThat(getHottestAccountShare(createWorkload(1, TrafficProfile.HOT_ACCOUNT)))
        .isCloseTo(0.82, within(0.01));
  }

  @Test
  void cancelsEarlierOrdersOfTheSameAccount() {
    Map<Long, Long> accountsByOrderKey = new HashMap<>();
    GeneratedRequest request = new GeneratedRequest(workload);
    for (int number = 0; number < REQUEST_COUNT; number++) {
      if (request.moveTo(number).getType() == RecordType.ORDER) {
        accountsByOrderKey.put(request.getKey(), request.getAccount());
      } else if (request.getType() == RecordType.CANCEL && request.getOrderKey() >= 0) {
        assertThat(accountsByOrderKey.get(request.getOrderKey())).isEqualTo(request.getAccount());
      }
    }
  }

  @Test
  void retriesRequestsOfEveryAge() {
    Set<Integer> ageMagnitudes = new HashSet<>();
    GeneratedRequest request = new GeneratedRequest(workload);
    for (long number = 360_000_000; number < 360_000_000 + REQUEST_COUNT; number++) {
      ageMagnitudes.add(
          (int) Math.log10((double) Math.max(1, number - request.moveTo(number).getKey())));
    }

    assertThat(ageMagnitudes).contains(2, 3, 4, 5, 6, 7, 8);
  }

  @Test
  void keepsOverAMillionOrdersOpenInThatProfile() {
    assertThat(createWorkload(1, TrafficProfile.OPEN_ORDERS).getExpectedOpenOrderCount())
        .isGreaterThan(1_200_000);
  }

  @Test
  void cancelsOrdersOfAgesUpToTheWholeRun() {
    Set<Long> ages =
        countBy(
                createWorkload(1, TrafficProfile.OLD_CANCELS),
                request -> request.getKey() - request.getOrderKey())
            .keySet();

    assertThat(Collections.max(ages)).isBetween(REQUEST_COUNT * 9L / 10, (long) REQUEST_COUNT);
  }

  @Test
  void cancelsThePreviousCyclesOrdersInAStorm() {
    Workload storms = createWorkload(1, TrafficProfile.CANCEL_STORMS);
    int cycleLength = storms.getTraffic().storms().cycleLength();
    GeneratedRequest request = new GeneratedRequest(storms);

    for (int number = 2 * cycleLength - cycleLength / 4; number < 2 * cycleLength; number++) {
      assertThat(request.moveTo(number).getType()).isEqualTo(RecordType.CANCEL);
      assertThat(request.getOrderKey()).isBetween(0L, cycleLength - 1L);
    }
    assertThat(collectIds(storms).size()).isBetween(98_998, 99_000);
  }

  @Test
  void sendsOnlyRetriesAfterAReconnect() {
    Workload storms = createWorkload(1, TrafficProfile.RECONNECT_STORMS);
    int cycleLength = storms.getTraffic().storms().cycleLength();
    long reconnectNumber = storms.getTraffic().storms().findNextReconnect(0);
    GeneratedRequest request = new GeneratedRequest(storms);

    assertThat(reconnectNumber).isEqualTo(cycleLength * 96L / 100);
    assertThat(storms.getTraffic().storms().findNextReconnect(reconnectNumber))
        .isEqualTo(reconnectNumber + cycleLength);
    assertThat(LongStream.range(reconnectNumber, cycleLength))
        .allMatch(number -> request.moveTo(number).getRepeatableIndex() >= 0);
  }

  @Test
  void sendsOnlyOldRetriesThroughTheColdGateway() {
    GeneratedRequest request = new GeneratedRequest(createWorkload(1, TrafficProfile.COLD_RETRIES));

    assertThat(
            LongStream.range(0, REQUEST_COUNT)
                .filter(number -> request.moveTo(number).getGatewayId() == 20))
        .hasSize(REQUEST_COUNT / 5)
        .allMatch(number -> request.moveTo(number).getKey() < number / 2 + 2 * KeySpace.BLOCK_SIZE);
  }

  @Test
  void insertsSilenceWithoutChangingTheDuration() {
    assertThat(TrafficProfile.SILENCE.insertSilence(List.of(new Phase(9, 6))))
        .containsExactly(new Phase(0, 3), new Phase(9, 2), new Phase(9, 1));
  }

  private static Workload createWorkload(long seed, TrafficProfile profile) {
    return new Workload(
        seed, profile.getTraffic(REQUEST_COUNT), new Range(1, 20), new Range(1, 60_000));
  }

  private static <T> Map<T, Long> countBy(Workload source, Function<GeneratedRequest, T> field) {
    return LongStream.range(0, REQUEST_COUNT)
        .mapToObj(new GeneratedRequest(source)::moveTo)
        .collect(groupingBy(field, counting()));
  }

  private static Set<String> collectIds(Workload source) {
    RequestId id = new RequestId(source);
    return countBy(source, request -> id.moveTo(request.getKey()).toString()).keySet();
  }

  private static double getHottestAccountShare(Workload source) {
    return (double) Collections.max(countBy(source, GeneratedRequest::getAccount).values())
        / REQUEST_COUNT;
  }
}
