package dev.orderpipe.control.state;

import dev.orderpipe.control.state.SiteRecord.AdmissionChanged;
import dev.orderpipe.control.state.SiteRecord.SiteRegistered;
import dev.orderpipe.control.state.SiteRecord.SiteSealed;
import dev.orderpipe.control.state.SiteRecord.StandbyLagLimit;
import dev.orderpipe.control.state.SiteRecord.StandbyRemoved;
import dev.orderpipe.control.state.SiteRecord.TimelineStarted;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.record.AdmissionChangedDecoder;
import dev.orderpipe.protocol.record.AdmissionChangedEncoder;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.SiteRegisteredEncoder;
import dev.orderpipe.protocol.record.SiteSealedDecoder;
import dev.orderpipe.protocol.record.SiteSealedEncoder;
import dev.orderpipe.protocol.record.StandbyLagLimitDecoder;
import dev.orderpipe.protocol.record.StandbyLagLimitEncoder;
import dev.orderpipe.protocol.record.TimelineStartedDecoder;
import dev.orderpipe.protocol.record.TimelineStartedEncoder;
import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.site.Timeline;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Converts between a {@link SiteRecord} and its record in a batch. */
final class SiteRecordCodec {
  private static final int VERSION = SiteSealedDecoder.SCHEMA_VERSION;

  private SiteRecordCodec() {}

  static void appendRecord(SiteRecord record, BatchWriter batch) {
    Buffer buffer = batch.getBuffer();
    int offset = batch.getBodyOffset();
    switch (record) {
      case SiteRegistered(Site site) -> {
        site.writeTo(wrapBody(buffer, offset, Site.ENCODED_BYTES));
        batch.endRecord(SiteRegisteredEncoder.TEMPLATE_ID, Site.ENCODED_BYTES);
      }
      case StandbyRemoved _ -> endRecord(RecordType.STANDBY_REMOVED, batch);
      case StandbyLagLimit(int maxLagMillis) -> {
        new StandbyLagLimitEncoder().wrap(buffer, offset).maxLagMillis(maxLagMillis);
        endRecord(RecordType.STANDBY_LAG_LIMIT, batch);
      }
      case SiteSealed(long sealedForId) -> {
        new SiteSealedEncoder().wrap(buffer, offset).sealedForId(sealedForId);
        endRecord(RecordType.SITE_SEALED, batch);
      }
      case TimelineStarted(
              Timeline timeline,
              long siteId,
              boolean losesData,
              Admission admission) -> {
        new TimelineStartedEncoder()
            .wrap(buffer, offset)
            .timelineId(timeline.id())
            .parentId(timeline.parentId())
            .forkSequence(timeline.forkSequence())
            .forkTimestampMicros(timeline.forkTimestampMicros())
            .siteId(siteId)
            .losesData(Flags.encode(losesData))
            .admission(admission.getCode());
        endRecord(RecordType.TIMELINE_STARTED, batch);
      }
      case AdmissionChanged(Admission admission) -> {
        new AdmissionChangedEncoder().wrap(buffer, offset).admission(admission.getCode());
        endRecord(RecordType.ADMISSION_CHANGED, batch);
      }
    }
  }

  /** Returns null unless {@code batch} is on a record of this kind. */
  static @Nullable SiteRecord decodeRecord(BatchReader batch) {
    Buffer buffer = batch.getBuffer();
    int offset = batch.getBodyOffset();
    int length = batch.getBodyLength();
    return switch (batch.getRecordType()) {
      case SITE_REGISTERED -> new SiteRegistered(Site.readFrom(wrapBody(buffer, offset, length)));
      case STANDBY_REMOVED -> new StandbyRemoved();
      case STANDBY_LAG_LIMIT ->
          new StandbyLagLimit(
              new StandbyLagLimitDecoder().wrap(buffer, offset, length, VERSION).maxLagMillis());
      case SITE_SEALED ->
          new SiteSealed(
              new SiteSealedDecoder().wrap(buffer, offset, length, VERSION).sealedForId());
      case TIMELINE_STARTED -> {
        var started = new TimelineStartedDecoder().wrap(buffer, offset, length, VERSION);
        yield new TimelineStarted(
            new Timeline(
                started.timelineId(),
                started.parentId(),
                started.forkSequence(),
                started.forkTimestampMicros()),
            started.siteId(),
            started.losesData() != 0,
            Admission.fromCode(started.admission()));
      }
      case ADMISSION_CHANGED ->
          new AdmissionChanged(
              Admission.fromCode(
                  new AdmissionChangedDecoder().wrap(buffer, offset, length, VERSION).admission()));
      default -> null;
    };
  }

  private static void endRecord(RecordType type, BatchWriter batch) {
    batch.endRecord(type.getCode(), type.getBlockLength());
  }

  static ByteBuffer wrapBody(Buffer buffer, int offset, int length) {
    return ByteBuffer.wrap(buffer.byteArray(), offset, length).order(ByteOrder.LITTLE_ENDIAN);
  }
}
