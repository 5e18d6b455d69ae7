package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;

/**
 * The checks of a logged record that need no state. The log holds whatever an authenticated client
 * framed as a record, so every reader of the log validates a record before it decodes one.
 */
public final class RecordValidator {
  private final RequestReader request = new RequestReader();
  private final CommandValidator commands = new CommandValidator();

  /** Returns {@code OK}, {@code NOT_PERMITTED} or {@code MALFORMED} for the current record. */
  public Reason validate(BatchReader input) {
    RecordType type = input.getRecordType();
    if (type.hasRequestId()) {
      return request.wrap(input).isValid() ? Reason.OK : Reason.MALFORMED;
    }
    boolean isPermitted =
        switch (type.getSender()) {
          case CLIENT -> true;
          case OPERATOR -> !Sessions.isGateway(input.getSessionId());
          case SEQUENCER -> input.getSessionId() == Sessions.SEQUENCER;
          case STAGE -> false;
        };
    if (!isPermitted) {
      return Reason.NOT_PERMITTED;
    }
    boolean isValid =
        type.getSender() == RecordType.Sender.SEQUENCER || commands.isValid(type, input);
    return isValid ? Reason.OK : Reason.MALFORMED;
  }

  /** Returns the view of the last validated record, if that is valid and has a request ID. */
  public RequestReader getRequest() {
    return request;
  }
}
