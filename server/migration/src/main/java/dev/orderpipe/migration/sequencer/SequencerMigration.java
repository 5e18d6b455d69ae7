package dev.orderpipe.migration.sequencer;

import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.migration.record.LegacyReason;
import dev.orderpipe.migration.record.LegacyRecordType;
import dev.orderpipe.migration.record.LegacyRecordValidator;
import dev.orderpipe.migration.record.MigrationEncoder;
import dev.orderpipe.migration.record.OutputRecords;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.sequencer.LogMigration;
import dev.orderpipe.sequencer.stream.Stamper;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Continues the log of a release. The first leader appends a {@code Migration} record, at which the
 * stages convert their states, and then makes the date of the release's last entry the current one.
 * So the schedule ends that date, and expires its orders, as after any other downtime.
 */
public final class SequencerMigration implements LogMigration {
  private static final Logger LOG = LoggerFactory.getLogger(SequencerMigration.class);

  /** A release accepted a FIX request whose TransactTime was this far ahead. */
  private static final Duration MAX_CLIENT_CLOCK_OFFSET = Duration.ofMinutes(30);

  private final LegacyRecordValidator validator = new LegacyRecordValidator();
  private final @Nullable EndOfDaySchedule schedule;
  private int dayNumber = 1;

  /** The date of the current day in the snapshot, which a restored log has instead of entries. */
  private @Nullable Integer snapshotDay;

  private @Nullable Instant lastEntryTime;

  /** The {@code lastDay} of a committed {@code Migration} record, or 0. */
  private int committedDay;

  /** The stamper that has appended a {@code Migration} record, which has {@link #stampedDay}. */
  private @Nullable Stamper migratingStamper;

  private int stampedDay;

  public SequencerMigration(@Nullable EndOfDaySchedule schedule) {
    this.schedule = schedule;
  }

  @Override
  public byte[] convertSnapshot(long index, byte[] snapshot) {
    if (!LegacySnapshot.isLegacy(snapshot)) {
      return snapshot;
    }
    LegacySnapshot legacy = LegacySnapshot.decode(index, snapshot);
    dayNumber = legacy.dayNumber();
    snapshotDay = legacy.epochDay();
    lastEntryTime = null;
    return legacy.state().array();
  }

  @Override
  public @Nullable ControlRecord decodeRecord(BatchReader batch) {
    LegacyRecordType type = LegacyRecordType.of(batch);
    if (batch.isFirstInRun()) {
      lastEntryTime = toInstant(batch.getTimestampMicros());
    }
    if (type.hasRequestId() || validator.validate(batch) != LegacyReason.OK) {
      return null;
    }
    // Both records start with the day.
    if (type == LegacyRecordType.END_OF_DAY && readDay(batch) == dayNumber) {
      dayNumber++;
    } else if (type == LegacyRecordType.MIGRATION) {
      committedDay = readDay(batch);
    }
    return LegacyControlRecords.decodeRecord(batch);
  }

  @Override
  public int getDayNumber() {
    return dayNumber;
  }

  @Override
  public void stampNextEntry(Stamper stamper) {
    if (committedDay == 0 && !stamper.equals(migratingStamper)) {
      stampMigration(stamper);
    } else {
      int day = committedDay == 0 ? stampedDay : committedDay;
      stamper.stampRecord(new ControlRecord.TradingDayChanged(day, day, day));
    }
  }

  private void stampMigration(Stamper stamper) {
    Instant now = toInstant(stamper.getTimestampMicros());
    Instant lastTime = Objects.requireNonNullElse(lastEntryTime, now);
    // Without a schedule, a day of the release may have lasted for any number of dates.
    int lastDay =
        lastEntryTime == null && schedule != null && snapshotDay != null
            ? snapshotDay
            : findDay(lastTime);
    migratingStamper = stamper;
    stampedDay = Math.min(lastDay, findDay(now));
    SequencerState state = stamper.getState();
    long requestNumber = state.getSessions().getNextRequestNumber(Sessions.SEQUENCER);
    BatchWriter batch = stamper.beginBatch();
    batch.beginBatch(
        LegacyRecordType.FORMAT_VERSION, state.getLastSequence() + 1, stamper.getTimestampMicros());
    batch.beginRun(Sessions.SEQUENCER, requestNumber, requestNumber);
    new MigrationEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .lastDay(stampedDay)
        .lastAssumedDay(findDay(lastTime.plus(MAX_CLIENT_CLOCK_OFFSET)))
        .dayStartSequence(0);
    OutputRecords.endRecord(batch, LegacyRecordType.MIGRATION);
    stamper.endBatch();
    LOG.info(
        "Migrating at sequence number {}: trading day {} continues as {}",
        state.getLastSequence(),
        dayNumber,
        LocalDate.ofEpochDay(stampedDay));
  }

  /** Returns the epoch day of the trading day that contains {@code time}. */
  private int findDay(Instant time) {
    if (schedule == null) {
      return (int) LocalDate.ofInstant(time, ZoneOffset.UTC).toEpochDay();
    }
    ZonedDateTime local = time.atZone(schedule.zone());
    boolean isAfterEnd =
        !schedule.time().equals(LocalTime.MIDNIGHT) && !local.isBefore(local.with(schedule.time()));
    return (int) local.toLocalDate().toEpochDay() + (isAfterEnd ? 1 : 0);
  }

  private static int readDay(BatchReader batch) {
    return batch.getBuffer().getInt(batch.getBodyOffset());
  }

  private static Instant toInstant(long epochMicros) {
    return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS);
  }
}
