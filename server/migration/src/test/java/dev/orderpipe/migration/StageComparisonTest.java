package dev.orderpipe.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.RequestEncoder;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares this build's stages with the frozen ones, after a migration at any point of a history.
 */
class StageComparisonTest {
  private static final int BATCH_COUNT = 120;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("orderpipe.comparisonSeeds", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void decidesAsTheReleaseDoes(int seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    GeneratedHistory history = new GeneratedHistory(random);
    LoggedPipeline release = new LoggedPipeline();
    LoggedPipeline migrated = new LoggedPipeline();
    int migrationIndex = seed % 4 == 0 ? 0 : random.nextInt(BATCH_COUNT);

    for (int index = 0; index < BATCH_COUNT; index++) {
      if (index == migrationIndex) {
        release.skipMigration();
        migrated.migrate();
      }
      if (index >= migrationIndex && random.nextInt(20) == 0) {
        migrated.reloadFromSnapshots();
      }
      if (random.nextInt(25) == 0) {
        history.closeDay();
        release.closeDay();
        migrated.closeDay();
      }
      List<RequestEncoder> requests =
          Stream.generate(history::drawRequest).limit(random.nextInt(1, 30)).toList();
      long account = random.nextLong(GeneratedHistory.ACCOUNT_COUNT) + 1;

      assertThat(
              migrated.submitRequests(requests).stream()
                  .map(StageComparisonTest::removeOverfill)
                  .toList())
          .as("batch %d", index)
          .isEqualTo(release.submitRequests(requests));
      assertThat(migrated.queryAccount(account)).isEqualTo(release.queryAccount(account));
    }
  }

  /** The release accepted such a fill as OK. */
  private static LoggedPipeline.Reply removeOverfill(LoggedPipeline.Reply reply) {
    return reply.reason() == Reason.OVERFILL
        ? new LoggedPipeline.Reply(Reason.OK, reply.originalSequence())
        : reply;
  }
}
