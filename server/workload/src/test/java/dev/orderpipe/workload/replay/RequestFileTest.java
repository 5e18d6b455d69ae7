package dev.orderpipe.workload.replay;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.orderpipe.client.AsciiText;
import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.simulatedio.KnownIssue;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class RequestFileTest {
  private static final String HEADER =
      "time_us,gateway,type,account,id,symbol,side,quantity,price,amount,order_id\n";
  private static final String CLEAN =
      HEADER
          + """
          0,1,deposit,17,D-1,,,,,5000.00,
          40,1,order,17,A-1,BRK.B,buy,10,412.5,,
          95,1,cancel,17,A-2,,,,,,A-1
          """;

  @Test
  void readsEveryField() throws IOException {
    List<RequestRow> rows = readRows(CLEAN);

    assertThat(rows.get(0).money).isEqualTo(50_000_000);
    assertThat(rows.get(1))
        .extracting(
            "timeMicros",
            "gatewayId",
            "type",
            "account",
            "id",
            "symbol",
            "side",
            "quantity",
            "money")
        .hasToString("[40, 1, ORDER, 17, A-1, BRK.B, BUY, 10, 4125000]");
    assertThat(rows.get(2).orderId).hasToString("A-1");
  }

  @Test
  void readsTheFieldsOfEveryOtherType() throws IOException {
    String text =
        HEADER.replace("\n", ",order_day\n")
            + """
            0,1,fill,1,F,,,3,2,,A,20270110
            0,1,cancel,1,C,IBM,sell,,,,A
            0,1,withdrawal,1,W,,,,,4
            0,1,settlement,1,S,,,,,5
            0,1,Mass Cancel,1,M
            """;

    assertThat(readRows(text))
        .map(
            row ->
                List.of(
                        row.type,
                        row.symbol,
                        row.side,
                        row.quantity,
                        row.money,
                        row.orderId,
                        row.orderDay)
                    .toString())
        .containsExactly(
            "[FILL, , NULL_VAL, 3, 20000, A, 20270110]",
            "[CANCEL, IBM, SELL, 0, 0, A, 0]",
            "[WITHDRAWAL, , NULL_VAL, 0, 40000, , 0]",
            "[SETTLEMENT, , NULL_VAL, 0, 50000, , 0]",
            "[MASS_CANCEL, , NULL_VAL, 0, 0, , 0]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          order        | symbol,side,quantity,price | BRK/B,Sell Short,0.5,0.60125 | SELL_SHORT 0.5 0.60125 0
          order        | symbol,side,quantity,order_type,time_in_force | A,buy,2,Market,GTC | BUY 2 0.0000 1
          replace      | order_id,quantity,price    | A,400,191    | NULL_VAL 400 191.0000 0
          venue_reject | order_id,reject_subject    | A,cancel     | NULL_VAL 0 0.0000 2
          open_account | account_type               | cash         | NULL_VAL 0 0.0000 1
          set_balance  | amount                     | 0            | NULL_VAL 0 0.0000 0
          set_position | symbol,quantity            | A,"-1,200.5" | SELL_SHORT 1200.5 0.0000 0
          set_position | symbol,quantity            | A,0          | NULL_VAL 0 0.0000 0
          """)
  void readsTheFieldsOfABroker(String type, String columns, String cells, String expected)
      throws IOException {
    String text =
        "time_us,gateway,type,account,id,%s\n0,1,%s,acme:1,I,%s".formatted(columns, type, cells);

    RequestRow row = readRows(text).getFirst();
    assertThat(AccountIds.format(row.account)).isEqualTo("ACME:1");
    assertThat(
            "%s %s %s %d"
                .formatted(
                    row.side,
                    Quantities.format(row.quantity),
                    Prices.format(row.money),
                    row.keyword))
        .isEqualTo(expected);
  }

  @Test
  void readsTheFieldsOfTheAudit() throws IOException {
    String header = "time_us,gateway,type,account,id,transact_time,trader,capacity\n";

    assertThat(readRows(header + "0,1,mass_cancel,1,M,1970-01-01T01:00:01.5+01:00,T7,agency"))
        .extracting("transactTimeMicros", "trader", "capacity")
        .hasToString("[(1500000L, \"T7\", AGENCY)]");
  }

  static Stream<Named<String>> createVariants() {
    return Stream.of(
        Named.of("byte order mark", "\ufeff" + CLEAN),
        Named.of("CRLF", CLEAN.replace("\n", "\r\n")),
        Named.of("no final newline", CLEAN.strip()),
        Named.of("quotes", CLEAN.replaceAll("[^,\n]+", "\"$0\"")),
        Named.of("letter case", CLEAN.replace("order", "Order").replace("buy", "BUY")),
        Named.of("spaced headers", CLEAN.replace("order_id", " Order ID ")),
        Named.of("column order", CLEAN.replaceAll("(?m)^([^,\n]*),(.*)$", "$2,$1")),
        Named.of("extra column", CLEAN.replace("\n", ",note\n")),
        Named.of("ignored column", CLEAN.replace("\n", ",Trading Desk\n")),
        Named.of("empty unknown column", CLEAN.replace("order_id", "order_id,multiplier,")),
        Named.of(
            "exponents",
            CLEAN.replace("5000.00", "5.00000E+03").replace("10,412.5", "1.0e1,4.12500E2")),
        Named.of("title rows", "Requests of the day,,,\nExported by,desk 4\n" + CLEAN),
        Named.of("quoted title with commas", "\"Friday, January 8, 2027\",,,\n" + CLEAN),
        Named.of("plain title with commas", "Friday, January 8, 2027\n" + CLEAN.replace(',', ';')),
        Named.of("title of two lines", "\"Desk 4,\nFriday, January 8\",,,\n" + CLEAN),
        Named.of("title with column names", "\"Sorted by, account, symbol, side\",,,\n" + CLEAN),
        Named.of("title of column names", "Account,Symbol,Side\n" + CLEAN),
        Named.of("title with three cells", "Account,17,January 8\n" + CLEAN),
        Named.of(
            "semicolon in a header", CLEAN.replaceAll("(?m)^", ",").replaceFirst(",", "\"a;b\",")),
        Named.of("grouped digits", CLEAN.replace("5000.00", "\"5,000.00\"")),
        Named.of("empty rows", ",,,\n" + CLEAN.replace("\n", "\n\n,, ,\n")),
        Named.of("short rows", CLEAN.replaceAll(",+\n", "\n")),
        Named.of("trailing zeros", CLEAN.replace("10,412.5", "10.0,412.500000")),
        Named.of("semicolons", "sep=;\n" + CLEAN.replace(',', ';').replace("412.5", "412,5")),
        Named.of(
            "digits grouped by points", CLEAN.replace(',', ';').replace("5000.00", "5.000,00")),
        Named.of("padded fields", CLEAN.replace(",", ", ")),
        Named.of("tabs", CLEAN.replace(',', '\t')));
  }

  @ParameterizedTest
  @MethodSource("createVariants")
  void readsSpreadsheetVariantLikeTheCleanFile(String text) throws IOException {
    assertThat(readRows(text))
        .usingRecursiveComparison()
        .withComparatorForType(CharSequence::compare, AsciiText.class)
        .isEqualTo(readRows(CLEAN));
  }

  @Test
  @KnownIssue(
      cause = "Such a line has as many cells as a request, so it is not skipped",
      failure = "line 1: the row has too many cells for a title")
  void skipsTitleWithFourCommas() throws IOException {
    readsSpreadsheetVariantLikeTheCleanFile(
        "Accounts 17, 18, 19, 20, 21;;;\n" + CLEAN.replace(',', ';'));
  }

  @Test
  void acceptsANoteOfSeveralLinesWithCommas() throws IOException {
    String text =
        "time_us,gateway,type,account,id,note\n0,1,mass_cancel,1,a,\"Desks\n1, 2, 3, 4, 5, 6\"";

    assertThat(readRows(text)).hasSize(1);
  }

  @Test
  void keepsSpacesCommasAndQuotesInAnId() throws IOException {
    List<RequestRow> rows = readRows(HEADER + "0,1,cancel,1, a ,,,,,,\"b,\"\"c\"");

    assertThat(rows.getFirst().id).hasToString(" a ");
    assertThat(rows.getFirst().orderId).hasToString("b,\"c");
  }

  @Test
  void keepsAHexadecimalIdThatContainsAnE() throws IOException {
    assertThat(readRows(HEADER + "0,1,mass_cancel,1,1e10").getFirst().id).hasToString("1e10");
  }

  @Test
  void aQuotedHeaderWithACommaDoesNotStripIds() throws IOException {
    String text = HEADER.replace("\n", ",\"free, text\"\n") + "0,1,mass_cancel,1, a ";

    assertThat(readRows(text).getFirst().id).hasToString(" a ");
  }

  @Test
  void keepsAnIdThatLooksReformattedIfIdsAreExact() throws IOException {
    byte[] bytes = (HEADER + "0,1,mass_cancel,1,17.0").getBytes(UTF_8);

    assertThat(readRows(bytes, /* hasExactIds= */ true).getFirst().id).hasToString("17.0");
  }

  @Test
  void readsUtf16() throws IOException {
    assertThat(readRows(("\ufeff" + CLEAN).getBytes(UTF_16LE)).getLast().id).hasToString("A-2");
  }

  @Test
  void ordersRowsByTimeAndThenByPosition() throws IOException {
    String rows = "9,1,deposit,1,a,,,,,1,\n5,1,deposit,1,b,,,,,1,\n\n9,1,deposit,1,c,,,,,1,\n";

    assertThat(readRows(HEADER + rows))
        .extracting(row -> row.id.toString())
        .containsExactly("b", "a", "c");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          -1,1,deposit,1,a,,,,,1,                       | time_us: must be between 0
          0,21,deposit,1,a,,,,,1,                       | gateway: must be between 1 and 20
          0,1,withdraw,1,a,,,,,1,                       | type: must be one of [order, cancel,
          0,1,deposit,x y,a,,,,,1,                      | account: 'x y' is not a number, or a name
          0,1,deposit,1.5,a,,,,,1,                      | account: must be a 64-bit integer
          0,1,deposit,1,,,,,,1,                         | id: must be 1 to 64 printable
          0,1,deposit,1,é,,,,,1,                        | id: must be 1 to 64 printable
          0,1,deposit,1,a,,,,,0,                        | amount: must be positive
          0,1,deposit,1,a,,,,,1.00001,                  | amount: 1.00001 has more than 4 decimals
          0,1,deposit,1,a,,,,,1.23457E+11,              | amount: must be written with all its
          0,1,deposit,1,a,,,,,1.23E+11,                 | amount: must be written with all its
          0,1,deposit,1,a,,,,,1.23457E+05,              | amount: must be written with all its
          0,1,deposit,1,a,,,,,1.00000E+05,              | amount: must be written with all its
          0,1,order,1,a,A,buy,1,1.23457E+02,,           | price: must be written with all its
          0,1,order,1,a,A,buy,1.23E+03,1,,              | quantity: must be written with all its
          0,1,deposit,1E+04,a,,,,,1,                    | account: must be written with all its
          0,1,deposit,1,1.23457E+11,,,,,1,              | id: '1.23457E+11' may be a number
          0,1,deposit,1,"1,23457E+11",,,,,1,            | id: '1,23457E+11' may be a number
          0,1,deposit,1,1.23457E11,,,,,1,               | id: '1.23457E11' may be a number
          0,1,cancel,1,a,,,,,,1e+15                     | order_id: '1e+15' may be a number
          0,1,fill,1,a,,,1,1,,1234.0                    | order_id: '1234.0' may be a number
          0,1,deposit,1,"123,456",,,,,1,                | id: '123,456' may be a number
          0,1,deposit,1,a,,,,,5,000.00,                 | order_id: must be empty
          0,1,deposit,1,a,,,,,"5,000",                  | amount: '5,000' is not
          0,1,order,1,a,A\033[1m,buy,1,1,,              | but is 'A\\x1b[1m'
          0,1,order,1,a,SYMBOL.OF.25.CHARACTERS.X,buy,1,1,, | symbol: must be 1 to 24
          0,1,order,1,a,A,hold,1,1,,                    | side: must be one of [buy, sell,
          0,1,order,1,a,A,buy,1.0000005,1,,             | quantity: 1.0000005 has more than 6
          0,1,order,1,a,A,buy,-1,1,,                    | quantity: must be positive
          0,1,order,1,a,A,buy,1,,,                      | price: must be positive
          0,1,set_balance,1,a,,,,,,                     | amount: must be 0 or more
          0,1,set_position,1,a,A,sell,1,,,              | side: must be buy for a long
          0,1,set_account_status,1,a,,,,,,              | account_status: the row needs this
          0,1,order,1,a,A,buy,9223372036854775808,1,,   | quantity: 9223372036854775808 exceeds
          0,1,cancel,1,a,,,,,,                          | order_id: must be 1 to 64
          0,1,cancel,1,a,,,,,,b,c                       | 12 fields, but the header has 11
          0,1,cancel,1,"a,,,,,,b                        | closing quote
          """)
  void namesLineColumnAndCause(String row, String expectedMessage) {
    assertThatExceptionOfType(MalformedFileException.class)
        .isThrownBy(() -> readRows(CLEAN + "\n" + row))
        .withMessageStartingWith("line 6")
        .withMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "'' | the file is empty",
        "'time_us,gateway,type,account,id,multiplier\n0,1,order,1,a,100' | name 'multiplier'",
        "'time_us,gateway,type,account,id,\n0,1,order,1,a,100' | column 6 has the unknown name",
        "0,1,deposit,17,D-1,,,,,5000.00, | line 1: the row has too many cells for a title",
        "'0,1,deposit,1,a,1\n"
            + "time_us,gateway,type,account,id,amount' | line 1: the row has too many",
        "'Title\ntime,gateway,type,account,id' | line 2, column time_us: missing",
        "'Title\ntype,account,id,amount\ndeposit,1,a,1' | line 2, column time_us: missing",
        "'time_us,gateway,type,account,id,amount,note\n0,1,deposit,1,a,1,250.00,' | one number",
        "'time_us,gateway,type,account,id,amount,trading_day\n"
            + "0,1,deposit,1,a,2,5,' | must be a date",
        "'time_us,gateway,type,account,id,amount,trading_day\n"
            + "0,1,deposit,1,a,2,-5' | must be a date",
        "'time_us\tgateway\ttype\taccount\tid\tamount\n0\t1\tdeposit\t1\ta\t5.000' | is ambiguous",
        "'time_us,gateway,type,account,id\n0,1,mass_cancel,1,''123' | starts with an apostrophe",
        "'time_us,gateway,type,account,id,quantity,price,order_id,note\n"
            + "0,1,fill,1,a,5,1,250.75,A-1,' | one number",
        "'time_us;gateway;type;account;id;amount\n0;1;deposit;1;a;+5.000' | is ambiguous",
        "'time_us;gateway;type;account;id;amount\n0;1;deposit;1;a;+5,000' | is ambiguous",
        "'time_us;gateway;type;account;id;amount\n0;1;deposit;1;a;005.000' | is ambiguous",
        "'time_us;gateway;type;account;id;amount\n0;1;deposit;1;a;000.500' | is ambiguous",
        "'time_us;gateway;type;account;id\n0;1;mass_cancel;1;1.234.567' | may be a number",
        "'time_us;gateway;type;account;id\n0;1;mass_cancel;1;1.234' | may be a number",
        "'time_us;gateway;type;account;id\n0;1;mass_cancel;1;1.234,00' | may be a number",
        "'time_us;gateway;type;account;id\n0;1;mass_cancel;1;1 234 567' | may be a number",
        "'time_us;gateway;type;account;id\n0;1;mass_cancel;1;1''234''567' | may be a number",
        "'time_us;gateway;type;account;id\n0;1;mass_cancel;1;1,234.00' | may be a number",
        "'time_us,gateway,type,account,id,amount,note\n"
            + "0,1,deposit,1,a,1,250.00\u00a0' | one number",
        "'time_us,gateway,type,account,id,amount,note\n0,1,deposit,1,a,1,250.00 USD' | one number",
        "'time_us,gateway,type,account,id,amount,note\n"
            + "0,1,deposit,1,a,1,\"\n"
            + "0,1,deposit,1,b,1,\"' | line 2: a quoted field contains a line that may be a"
            + " request",
        "'time_us,gateway,type,account,id\n0,1,mass_cancel,1,1.234.567' | may be a number",
        "'time_us,gateway,type,account,id\n0,1,mass_cancel,1,\"12,34,567\"' | may be a number",
        "time_us,gateway,type,account,id,ID | id: the header has this column twice",
        "'time_us,gateway,type,account,id\n0,1,deposit,1,a' | amount: the row needs this column",
        "'time_us;gateway;type;account;id;amount\n0;1;deposit;1;a;1.234' | is ambiguous"
      })
  void rejectsUnusableFile(String text, String expectedMessage) {
    assertThatExceptionOfType(MalformedFileException.class)
        .isThrownBy(() -> readRows(text))
        .withMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          fill    | quantity,price,order_id,note,trading_day | 5,1,250.75,A-1,, | 1,250.75
          fill    | quantity,price,order_id,note,trading_day | 5,1,250.75,A-1   | 1,250.75
          fill    | quantity,price,order_id,note             | 1,500,2.5,A-1,   | 1,500
          fill    | quantity,price,order_id,note             | 5,1.412,50,A-1,  | 1.412,50
          deposit | amount,note,memo,comment                 | 1,250,000.00     | 1,250
          fill    | quantity,price,order_id,note             | 5,1,250.75,A-1   | 1,250.75
          deposit | amount,note                              | 25,000.00        | 25,000.00
          deposit | amount,note                              | +1,250.00,       | +1,250.00
          deposit | amount,note                              | 12,50            | 12,50
          deposit | amount,trading_desk                      | 1,250.00,        | 1,250.00
          """)
  void rejectsARowWithTwoReadings(String type, String columns, String cells, String number) {
    rejectsUnusableFile(formatFile(type, columns, cells), "'" + number + "' may be one number");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          order   | symbol,side,quantity,price       | IBM,buy,10,412.50,   | 4125000
          order   | symbol,side,quantity,price,note  | IBM,buy,10,412.50,7, | 4125000
          order   | symbol,side,quantity,price,note  | IBM,buy,10,412.50    | 4125000
          fill    | quantity,price,order_id          | 10,412,500,          | 4120000
          fill    | quantity,price,order_id,note     | 5,1,"250.75",A-1,    | 10000
          cancel  | quantity,price,order_id,note     | 10,412.50,A-1,late,  | 0
          deposit | amount,note                      | "12",50              | 120000
          deposit | amount,trading_day,note          | 12,20270110          | 120000
          """)
  void readsARowWithOneReading(String type, String columns, String cells, long expectedMoney)
      throws IOException {
    assertThat(readRows(formatFile(type, columns, cells)).getFirst().money)
        .isEqualTo(expectedMoney);
  }

  private static String formatFile(String type, String columns, String cells) {
    return "time_us,gateway,type,account,id,%s\n0,1,%s,1,a,%s\n".formatted(columns, type, cells);
  }

  private static List<RequestRow> readRows(String text) throws IOException {
    return readRows(text.getBytes(UTF_8));
  }

  private static List<RequestRow> readRows(byte[] bytes) throws IOException {
    return readRows(bytes, /* hasExactIds= */ false);
  }

  private static List<RequestRow> readRows(byte[] bytes, boolean hasExactIds) throws IOException {
    List<RequestRow> rows = new ArrayList<>();
    try (RequestFile file =
        RequestFile.read(
            new ByteArrayInputStream(bytes), 20, List.of("trading_desk"), hasExactIds, _ -> {})) {
      List<RequestRow> parsed = new ArrayList<>();
      RowParser parser =
          new RowParser(
              new CsvTable(
                      new ByteArrayInputStream(bytes),
                      Column.OF_REQUESTS,
                      RowParser.REQUIRED_COLUMNS,
                      List.of("trading_desk"))
                  .readBody(),
              20,
              hasExactIds);
      for (RequestRow row = new RequestRow(); parser.parseNextRow(row); row = new RequestRow()) {
        parsed.add(row);
      }
      for (SpoolReader reader = file.openReader(); reader.hasNext(); ) {
        SpooledRow spooled = new SpooledRow().readFrom(reader);
        RequestRow row = parsed.get((int) spooled.rowNumber - 1);
        assertThat(List.of(spooled.timeMicros, spooled.gatewayId, spooled.tradingDay))
            .isEqualTo(List.of(row.timeMicros, row.gatewayId, row.tradingDay));
        assertThat(saveRequest(spooled.toRequest(new Request())))
            .isEqualTo(saveRequest(row.toRequest(new Request())));
        rows.add(row);
      }
      assertThat(rows).hasSameSizeAs(parsed);
    }
    return rows;
  }

  private static byte[] saveRequest(Request request) {
    byte[] saved = new byte[Request.SAVED_BYTES];
    request.saveTo(saved);
    return saved;
  }
}
