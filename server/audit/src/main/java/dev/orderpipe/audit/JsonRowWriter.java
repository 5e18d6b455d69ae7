package dev.orderpipe.audit;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.orderpipe.subscriber.FeedEvent;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes one JSON object per line, with the columns that have a value. */
public final class JsonRowWriter implements RowWriter {
  private static final List<SerializedString> NAMES =
      AuditColumn.ALL.stream().map(column -> new SerializedString(column.toString())).toList();

  private final RowValues row = new RowValues();
  private final JsonGenerator json;
  private final boolean includesPositions;

  /** With {@code includesPositions}, each row ends with its event's feed position. */
  public JsonRowWriter(OutputStream output, boolean includesPositions) throws IOException {
    this.includesPositions = includesPositions;
    json =
        new JsonFactory()
            .createGenerator(new BufferedOutputStream(output, 1 << 16))
            .setRootValueSeparator(null);
  }

  @Override
  public void writeRow(FeedEvent event) throws IOException {
    json.writeStartObject();
    @Nullable Object[] values = row.computeValues(event);
    for (int index = 0; index < values.length; index++) {
      Object value = values[index];
      if (value != null) {
        json.writeFieldName(NAMES.get(index));
        if (value instanceof BigDecimal decimal) {
          json.writeNumber(decimal);
        } else if (value instanceof Number number) {
          json.writeNumber(number.longValue());
        } else {
          json.writeString(value.toString());
        }
      }
    }
    if (includesPositions) {
      json.writeStringField("position", event.getPosition().toString());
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
}
