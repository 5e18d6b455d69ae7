package dev.orderpipe.workload.replay;

import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.record.InstrumentStatus;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads a CSV file of instruments, as a spreadsheet may have saved it. */
public final class InstrumentFile {
  /**
   * One row. If the file lacks its column, {@code status} and {@code isShortable} are null, and
   * {@code multiplier} is {@link Limits#UNSPECIFIED}.
   *
   * @param referencePrice see {@link Prices}; 0 if the cell is empty
   */
  public record Instrument(
      String symbol,
      long referencePrice,
      @Nullable InstrumentStatus status,
      int multiplier,
      @Nullable Boolean isShortable) {}

  private static final List<Column> COLUMNS =
      List.of(
          Column.SYMBOL,
          Column.REFERENCE_PRICE,
          Column.STATUS,
          Column.MULTIPLIER,
          Column.SHORTABLE);
  private static final List<Column> REQUIRED_COLUMNS = COLUMNS.subList(0, 2);
  private static final List<InstrumentStatus> STATUSES =
      List.of(InstrumentStatus.ACTIVE, InstrumentStatus.RESTRICTED, InstrumentStatus.HALTED);

  private final CsvTable table;
  private final CellParser cells;
  private final FieldConverter fields;

  private InstrumentFile(CsvTable table) {
    this.table = table;
    cells = new CellParser(table, /* hasExactIds= */ true);
    fields = new FieldConverter(cells);
  }

  /**
   * Reads {@code input} to its end.
   *
   * @throws MalformedFileException at the first row that breaks a rule
   */
  public static List<Instrument> read(InputStream input, List<String> ignoredColumns)
      throws IOException {
    return new InstrumentFile(
            new CsvTable(input, COLUMNS, REQUIRED_COLUMNS, ignoredColumns).readBody())
        .readRows();
  }

  private List<Instrument> readRows() throws IOException {
    // A price with an unquoted comma is noticed unless its rest lands in a column that is ignored.
    SplitNumberCheck splitNumberCheck =
        new SplitNumberCheck(
            table,
            List.of(Column.REFERENCE_PRICE),
            () -> table.isIgnored(Column.REFERENCE_PRICE, 1));
    Map<String, Instrument> instruments = new LinkedHashMap<>();
    while (table.moveToNextRow()) {
      Instrument instrument = parseRow();
      splitNumberCheck.checkRow();
      if (instruments.put(instrument.symbol(), instrument) != null) {
        throw table.createError(
            Column.SYMBOL, "an earlier row has '" + instrument.symbol() + "' too");
      }
      if (instruments.size() > Limits.MAX_INSTRUMENTS) {
        throw table.createError(
            Column.SYMBOL, "the file has over " + Limits.MAX_INSTRUMENTS + " instruments");
      }
    }
    return List.copyOf(instruments.values());
  }

  private Instrument parseRow() throws IOException {
    return new Instrument(
        fields.parseSymbol(),
        cells.isBlank(Column.REFERENCE_PRICE)
            ? 0
            : fields.parseNumber(Column.REFERENCE_PRICE, Money.DECIMALS, false, Prices::parse),
        table.hasColumn(Column.STATUS)
            ? fields.parseOptionalKeyword(Column.STATUS, STATUSES)
            : null,
        table.hasColumn(Column.MULTIPLIER) ? parseMultiplier() : Limits.UNSPECIFIED,
        table.hasColumn(Column.SHORTABLE) ? parseShortable() : null);
  }

  private int parseMultiplier() throws IOException {
    return cells.isBlank(Column.MULTIPLIER)
        ? 1
        : (int) cells.parseInteger(Column.MULTIPLIER, 1, Limits.MAX_MULTIPLIER);
  }

  private boolean parseShortable() throws IOException {
    return switch (cells.getText(Column.SHORTABLE).toLowerCase(Locale.ROOT)) {
      case "", "false", "no", "n", "0" -> false;
      case "true", "yes", "y", "1" -> true;
      default -> throw cells.createRuleError(Column.SHORTABLE, "true or false");
    };
  }
}
