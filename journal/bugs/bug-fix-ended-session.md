# FIX requests that waited near a close outlived their session, or missed their Heartbeat

**Found by** a review of the journal and the code (a model).

| Symptom | Cause | Fix |
|---|---|---|
| An order of a disconnected session was executed after the next session's mass cancel, and stayed open | The answer to its search of the previous day submitted it, and the requests behind it | A closed session submits nothing that can be executed |
| With `reuses_ids`, an order just before a Logout waited 5 s, and then got `ambiguous_day` | The gateway read nothing after the Logout, so the Heartbeat never arrived | It reads on while its TestRequest is unanswered, and ignores all but Heartbeats |

Reading on also meets the end of the input, or bad input. Neither may drop the outstanding reports, so both only stop the reading.

**Cost.** The waiting requests of a lost connection are executed only if the client resends them, as it must anyway.

**Tests.** In `FixTradingDayTest`: `noRequestOfADisconnectedSessionFollowsTheNextSessionsMassCancel` and
`aLogoutDoesNotHideTheHeartbeatThatDatesAReusedId`. `FixLogoutTest` covers the end of the input.
