package dev.orderpipe.audit;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.orderpipe.subscriber.FeedEvent;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.EnumMap;
import java.util.Map;

/** Writes one JSON object per line, with the columns that have a value. */
final class JsonRowWriter implements RowWriter {
  private final Map<AuditColumn, SerializedString> names = new EnumMap<>(AuditColumn.class);
  private final JsonGenerator json;

  /** The events of one log entry share their time, which is slow to format. */
  private Instant lastTime = Instant.EPOCH;

  private String lastTimeText = lastTime.toString();

  JsonRowWriter(OutputStream output) throws IOException {
    json =
        new JsonFactory()
            .createGenerator(new BufferedOutputStream(output, 1 << 16))
            .setRootValueSeparator(null);
    AuditColumn.ALL.forEach(column -> names.put(column, new SerializedString(column.toString())));
  }

  @Override
  public void writeRow(FeedEvent event) throws IOException {
    json.writeStartObject();
    for (AuditColumn column : AuditColumn.ALL) {
      Object value = column.getValue(event);
      if (value != null) {
        json.writeFieldName(names.get(column));
        switch (value) {
          case Number number -> json.writeNumber(number.longValue());
          case Instant time -> json.writeString(formatTime(time));
          default -> json.writeString(value.toString());
        }
      }
    }
    json.writeEndObject();
    json.writeRaw('\n');
  }

  @Override
  public void flush() throws IOException {
    json.flush();
  }

  @Override
  public void close() throws IOException {
    json.close();
  }

  private String formatTime(Instant time) {
    if (!time.equals(lastTime)) {
      lastTime = time;
      lastTimeText = time.toString();
    }
    return lastTimeText;
  }
}
