package dev.orderpipe.stages.order;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/**
 * The identity rule of {@code docs/concepts/retries.md}. {@link IdentityTable} describes the
 * columns.
 */
class RequestIdentityTest {
  @Test
  void equalValuesGetTheOriginalDecisionAndOthersAConflict() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 10 10 9                  | calendar
        2 | order 10 A                        | new
        3 | order 10 A                        | retry 2
        4 | order 10 A session=2 resend       | retry 2
        5 | order 10 A quantity=2             | id_conflict
        6 | order 10 A price=2                | id_conflict
        7 | order 10 A side=SELL              | id_conflict
        8 | order 10 A symbol=ABCDEFGHIJKLMNO | id_conflict
        9 | deposit 10 A                      | id_conflict
        10| order 10 A                        | retry 2
        11| order 10 A account=4294967297     | new
        12| order 10 a                        | new
        13| order 10 B symbol=ABCDEFGHIJKLMNO | new
        14| order 10 B symbol=ABCDEFGHIJKLMNP | id_conflict
        15| deposit 10 D                      | new
        16| withdrawal 10 D                   | id_conflict
        """);
  }

  @Test
  void retryMayOmitOrAddTheOptionalValues() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 10 10 9                              | calendar
        2 | cancel 10 C order=A client=x symbol=S side=BUY | new
        3 | cancel 10 C order=A                           | retry 2
        4 | cancel 10 C order=B                           | id_conflict
        5 | cancel 10 C order=A client=y                  | id_conflict
        6 | cancel 10 C order=A symbol=T                  | id_conflict
        7 | cancel 10 C order=A side=SELL                 | id_conflict
        8 | cancel 10 D order=A                           | new
        9 | cancel 10 D order=A client=y symbol=T side=BUY | retry 8
        10| cancel 10 D order=A order_day=9               | id_conflict
        """);
  }

  @Test
  void twoLatestDatesWithRequestsAreKept() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 10 10 9  | calendar
        2 | deposit 10 A      | new
        3 | calendar 11 11 10 | calendar keeps 2
        4 | deposit 11 A      | new
        5 | deposit 10 A      | retry 2
        6 | calendar 14 14 13 | calendar keeps 2
        7 | deposit 10 A      | retry 2
        8 | deposit 14 A      | new
        9 | deposit 10 A      | day_expired
        10| deposit 10 B      | day_expired
        11| query 10 A        | day_expired
        12| deposit 9 A       | day_expired
        13| deposit 11 A      | retry 4
        14| calendar 15 15 14 | calendar keeps 4
        """);
  }

  @Test
  void nextDateOpensBeforeItsBoundaryAndEvictsNothingUntilThen() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | deposit 10 A      | day_not_started
        2 | calendar 10 10 9  | calendar
        3 | deposit 9 A       | new
        4 | deposit 10 A      | new
        5 | order 11 A        | day_not_started
        6 | query 11 A        | not_found
        7 | calendar 10 11 9  | calendar keeps 3
        8 | order 11 A        | new
        9 | order 12 A        | day_not_started
        10| deposit 9 A       | retry 3
        11| calendar 11 11 10 | calendar keeps 4
        12| deposit 9 A       | day_expired
        """);
  }

  @Test
  void onlyANewOrderOfAnEndedDateIsClosed() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 10 10 9     | calendar
        2 | order 10 A           | new
        3 | end_of_day 1         | copy
        4 | order 10 B           | new
        5 | calendar 11 11 10    | calendar keeps 2
        6 | order 10 A           | retry 2
        7 | order 10 C           | day_closed order
        8 | order 10 C           | retry 7
        9 | cancel 10 D order=A  | new
        10| deposit 10 E         | new
        11| order 11 C           | new
        """);
  }

  @Test
  void requestOfAPastDateEvictsNothing() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 10 10 9  | calendar
        2 | deposit 10 A      | new
        3 | calendar 20 20 19 | calendar keeps 2
        4 | deposit 20 A      | new
        5 | deposit 18 A      | new
        6 | deposit 19 A      | day_expired
        7 | deposit 10 A      | retry 2
        """);
  }

  @Test
  void tradingContinuesAfterTwoClocksJumpAWeekAheadAndReturn() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 10 10 9  | calendar
        2 | deposit 9 A       | new
        3 | deposit 10 A      | new
        4 | calendar 17 17 10 | calendar keeps 2
        5 | order 17 A        | new
        6 | order 10 B        | day_closed order
        7 | calendar 10 10 9  | calendar keeps 3
        8 | deposit 9 A       | day_expired
        9 | deposit 10 A      | retry 3
        10| order 10 B        | retry 6
        11| order 10 C        | new
        12| order 16 A        | day_not_started
        13| calendar 11 11 10 | calendar keeps 3
        14| order 11 A        | new
        15| deposit 10 A      | retry 3
        16| calendar 12 12 11 | calendar keeps 3
        17| order 12 A        | new
        18| deposit 10 A      | day_expired
        19| calendar 17 17 16 | calendar keeps 5
        20| order 17 A        | retry 5
        21| order 17 B        | new
        """);
  }

  @Test
  void droppedDateNeverOpensAgainButAnUnusedOneDoes() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 10 10 9  | calendar
        2 | deposit 10 A      | new
        3 | calendar 18 18 17 | calendar keeps 2
        4 | deposit 17 A      | new
        5 | deposit 18 A      | new
        6 | deposit 11 A      | day_expired
        7 | calendar 10 10 9  | calendar keeps 4
        8 | deposit 10 A      | day_expired
        9 | deposit 10 B      | day_expired
        10| calendar 11 11 10 | calendar keeps 4
        11| deposit 11 A      | new
        """);
  }

  @Test
  void farthestDateIsDroppedAtTheBound() throws IOException {
    StringBuilder table = new StringBuilder();
    int row = 0;
    for (int day = 100 + KeptDates.MAX_COUNT; day >= 100; day--) {
      table.append("%d | calendar %d %d %d | calendar*\n".formatted(++row, day, day, day));
      table.append("%d | deposit %d A | new\n".formatted(++row, day));
    }
    table.append("%d | deposit %d A | day_expired\n".formatted(++row, 100 + KeptDates.MAX_COUNT));
    table.append("%d | deposit %d A | retry 4\n".formatted(++row, 99 + KeptDates.MAX_COUNT));
    IdentityTable.assertOutputs(table.toString());
  }

  @Test
  void distantFutureDateDoesNotRetainDecisions() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 400 400 10 | calendar
        2 | deposit 400 A       | new
        3 | calendar 10 10 9    | calendar
        4 | deposit 400 A       | retry 2
        """);
  }

  @Test
  void undatedIdIsNeverUsedAgain() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | order 0 A            | new permanent
        2 | calendar 10 10 9     | calendar
        3 | order 10 A           | new
        4 | calendar 21 21 20    | calendar keeps 3
        5 | deposit 20 B         | new
        6 | deposit 21 B         | new
        7 | order 0 A            | retry 1
        8 | order 0 A quantity=2 | id_conflict
        9 | query 0 A            | retry 1
        10| query 21 A           | not_found
        """);
  }

  @Test
  void undatedRequestFindsADatedOriginalAlsoAfterItsDateIsDropped() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 11 11 10    | calendar
        2 | deposit 10 A price=1 | new
        3 | deposit 11 A price=2 | new
        4 | deposit 10 B price=1 | new
        5 | query 0 A            | retry 3
        6 | deposit 0 A price=1  | retry 2
        7 | deposit 0 B price=3  | id_conflict
        8 | calendar 21 21 20    | calendar keeps 2
        9 | deposit 20 C         | new
        10| deposit 21 C         | new
        11| deposit 0 A price=1  | retry 2
        12| deposit 0 B price=3  | id_conflict
        """);
  }

  @Test
  void fullPermanentIndexRequiresADateExceptWithinItsReserve() throws IOException {
    StringBuilder table =
        new StringBuilder("1 | calendar 10 10 9 | calendar\n2 | limit 32 | copy\n");
    for (int row = 3; row <= 34; row++) {
      table.append("%d | order 0 A%d | new permanent\n".formatted(row, row));
    }
    table.append(
        """
        35| order 0 B            | day_required
        36| deposit 0 B          | day_required
        37| order 0 A3           | retry 3
        38| cancel 0 C order=A3  | new permanent
        39| fill 0 F order=A4    | new permanent
        40| cancel 0 D order=A4  | day_required
        41| order 10 E           | new
        42| limit 1              | copy
        43| order 0 A34          | retry 34
        44| limit 100            | copy
        45| order 0 B            | new permanent
        """);
    IdentityTable.assertOutputs(table.toString());
  }

  @Test
  void undatedRetryThatAFullIndexAnsweredNeverExecutes() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 10 10 9  | calendar
        2 | limit 1           | copy
        3 | deposit 0 X       | new permanent
        4 | deposit 10 A      | new
        5 | deposit 0 A       | retry 4
        6 | calendar 11 11 10 | calendar keeps 4
        7 | deposit 11 B      | new
        8 | calendar 12 12 11 | calendar keeps 4
        9 | deposit 12 C      | new
        10| deposit 10 A      | day_expired
        11| limit 100         | copy
        12| deposit 0 A       | retry 4
        """);
  }

  @Test
  void venueEventsHaveTheirOwnKeys() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 10 10 9                       | calendar
        2 | order 10 A                             | new
        3 | fill 10 A order=A order_day=10         | new
        4 | fill 10 A order=A order_day=10         | retry 3
        5 | fill 0 A order=A order_day=10          | retry 3
        6 | fill 10 A order=A order_day=9          | id_conflict
        7 | fill 10 A order=B order_day=10         | id_conflict
        8 | order 10 A                             | retry 2
        9 | query 10 A                             | retry 2
        10| fill 10 F order=A order_day=10         | new
        11| query 10 F                             | retry 10
        12| query 0 F                              | retry 10
        13| status 10 F                            | status not_found
        """);
  }

  @Test
  void variantIsAValueAndTraderIsNot() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 10 10 9            | calendar
        2 | order 10 A variant=1        | new
        3 | order 10 A variant=1 trader=T | retry 2
        4 | order 10 A                  | id_conflict
        5 | open_account 10 B variant=1 | new
        6 | open_account 10 B           | id_conflict
        7 | open_account 10 C variant=2 | malformed
        """);
  }

  @Test
  void onlyADayOrderIsTooLateForItsDate() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 10 10 9       | calendar
        2 | order 9 A              | day_closed order
        3 | order 9 B variant=2    | day_closed order
        4 | order 9 C variant=1    | new
        5 | replace 9 D order=C    | new
        """);
  }

  @Test
  void everyVenueEventNamesTheDayOfItsOrderOrReplace() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 10 10 9                         | calendar
        2 | order 10 A                               | new
        3 | replace 10 R order=A                     | new
        4 | venue_replace 10 R order=R               | order_day_required
        5 | venue_replace 10 R order=R order_day=10  | new
        6 | venue_reject 10 R order=R order_day=10   | id_conflict
        7 | venue_cancel 10 A order=A                | order_day_required
        8 | bust 10 A order=A                        | order_day_required
        9 | replace 10 R order=A                     | retry 3
        """);
  }

  @Test
  void expiredRequestRepeatsItsDecisionOrIsRecordedAsRejected() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 10 10 9      | calendar
        2 | order 10 A            | new
        3 | order 10 A expired    | retry 2
        4 | order 10 B expired    | request_expired order
        5 | order 10 B            | retry 4
        """);
  }

  @Test
  void flaggedStatusQuerySearchesThePreviousDate() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 10 10 9      | calendar
        2 | order 10 A            | new
        3 | status 10 A resend    | day_expired
        4 | calendar 11 11 10     | calendar*
        5 | order 11 A resend     | possible_duplicate order
        6 | status 11 A resend    | status 2 day 10
        7 | status 11 A           | status 5 day 11
        """);
  }

  @Test
  void fillMustNameTheDayOfADatedOrder() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 10 10 9               | calendar
        2 | order 10 A                     | new
        3 | order 0 U                      | new permanent
        4 | fill 10 F order=A              | order_day_required
        5 | fill 0 F order=A               | order_day_required
        6 | order 0 A                      | retry 2
        7 | fill 10 F order=A              | order_day_required
        8 | fill 10 F order=A order_day=10 | new
        9 | fill 10 G order=U              | new
        10| fill 10 H order=unknown        | new
        11| calendar 21 21 20              | calendar keeps 2
        12| deposit 20 D                   | new
        13| deposit 21 D                   | new
        14| fill 21 I order=A              | order_day_required
        15| fill 21 J order=U              | new
        16| end_of_day 1                   | copy
        17| fill 21 I order=A              | order_day_required
        18| deposit 0 N                    | new permanent
        19| order 21 N                     | new
        20| fill 21 K order=N              | order_day_required
        """);
  }

  @Test
  void flaggedResendThatEqualsARequestOfThePreviousDateIsRejected() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 10 10 9              | calendar
        2 | order 10 A                    | new
        3 | order 10 B                    | new
        4 | order 10 C                    | new
        5 | cancel 10 D order=A           | new
        6 | calendar 13 13 12             | calendar keeps 2
        7 | order 13 A resend             | possible_duplicate order
        8 | order 13 A                    | retry 7
        9 | order 13 B resend quantity=2  | new
        10| order 13 C                    | new
        11| order 13 C resend             | retry 10
        12| cancel 13 D order=A resend    | possible_duplicate
        13| order 13 E resend             | new
        14| order 10 A resend             | retry 2
        """);
  }

  @Test
  void statusQueryNamesTheEntryOfItsId() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 10 10 9  | calendar
        2 | order 10 A        | new
        3 | order 0 U         | new permanent
        4 | order 0 A         | retry 2
        5 | status 10 A       | status 2 day 10
        6 | status 0 A        | status 2 day 10
        7 | status 0 U        | status 3 day 0
        8 | status 10 U       | status not_found
        9 | calendar 21 21 20 | calendar keeps 2
        10| deposit 20 D      | new
        11| deposit 21 D      | new
        12| status 10 A       | status day_expired
        13| status 0 A        | status day_expired
        """);
  }

  @Test
  void unrecordedAnswersLeaveTheIdAndTheDateUnused() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | calendar 10 10 9      | calendar
        2 | deposit 10 A price=0  | malformed
        3 | query 10 A            | not_found
        4 | calendar 11 11 10     | calendar
        5 | deposit 10 A          | new
        6 | query 10 A            | retry 5
        """);
  }

  @Test
  void endOfDayTakesEffectOnlyWithTheNextNumber() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | end_of_day 2           | malformed
        2 | end_of_day 1 session=1 | not_permitted
        3 | end_of_day 1           | copy
        4 | end_of_day 1           | day_closed
        5 | end_of_day 2           | copy
        """);
  }

  @Test
  void secondHashKeyIsIgnored() throws IOException {
    IdentityTable.assertOutputs(
        """
        1 | deposit 0 A  | new permanent
        2 | configure 43 | copy
        3 | deposit 0 A  | retry 1
        """);
  }
}
