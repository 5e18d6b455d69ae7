"""The session layer of a FIX 4.4 initiator, on a plain socket."""

import socket
import time
from datetime import datetime, timezone
from enum import IntEnum

from record_files import Violation

BEGIN_STRING = b"8=FIX.4.4\x01"
TRAILER_LENGTH = len(b"10=000\x01")
# Longer than a run, so no heartbeat is due.
HEARTBEAT_SECONDS = 999


class Tag(IntEnum):
    ACCOUNT = 1
    AVG_PX = 6
    CL_ORD_ID = 11
    CUM_QTY = 14
    EXEC_ID = 17
    MSG_SEQ_NUM = 34
    MSG_TYPE = 35
    ORDER_ID = 37
    ORDER_QTY = 38
    ORD_STATUS = 39
    ORD_TYPE = 40
    ORIG_CL_ORD_ID = 41
    PRICE = 44
    SENDER_COMP_ID = 49
    SENDING_TIME = 52
    SIDE = 54
    SYMBOL = 55
    TARGET_COMP_ID = 56
    TEXT = 58
    TRANSACT_TIME = 60
    POSS_RESEND = 97
    ENCRYPT_METHOD = 98
    HEART_BT_INT = 108
    TEST_REQ_ID = 112
    RESET_SEQ_NUM_FLAG = 141
    SENDER_LOCATION_ID = 142
    TARGET_LOCATION_ID = 143
    EXEC_TYPE = 150
    LEAVES_QTY = 151
    BUSINESS_REJECT_REF_ID = 379
    BUSINESS_REJECT_REASON = 380
    MASS_CANCEL_REQUEST_TYPE = 530
    MASS_CANCEL_RESPONSE = 531
    PASSWORD = 554


FixFields = dict[int, str]


def format_time(unix_time: float) -> str:
    return datetime.fromtimestamp(unix_time, timezone.utc).strftime("%Y%m%d-%H:%M:%S.%f")[:-3]


def frame_body(body: bytes) -> bytes:
    message = BEGIN_STRING + b"9=%d\x01" % len(body) + body
    return message + b"10=%03d\x01" % (sum(message) % 256)


class FixSession:
    def __init__(self, connection: socket.socket, client: str) -> None:
        self.connection = connection
        self._client = client
        self._sent_count = 0
        self._received_count = 0
        self._buffer = b""

    def log_on(self, password: str) -> None:
        fields: FixFields = {
            Tag.ENCRYPT_METHOD: "0",
            Tag.HEART_BT_INT: str(HEARTBEAT_SECONDS),
            Tag.RESET_SEQ_NUM_FLAG: "Y",
            Tag.PASSWORD: password,
        }
        self.send_message("A", fields)
        response = self.receive_message()
        if response[Tag.MSG_TYPE] != "A":
            raise Violation(f"FIX session: the Logon of {self._client} got {response}")

    def send_message(self, message_type: str, fields: FixFields) -> None:
        self._sent_count += 1
        header: FixFields = {
            Tag.MSG_TYPE: message_type,
            Tag.SENDER_COMP_ID: self._client,
            Tag.TARGET_COMP_ID: "ORDERPIPE",
            Tag.MSG_SEQ_NUM: str(self._sent_count),
            Tag.SENDING_TIME: format_time(time.time()),
        }
        body = "".join(f"{tag:d}={value}\x01" for tag, value in (header | fields).items())
        self.connection.sendall(frame_body(body.encode()))

    def receive_message(self) -> FixFields:
        """Answers TestRequests, and returns the next other message."""
        while (message := self._read_message())[Tag.MSG_TYPE] == "1":
            self.send_message("0", {Tag.TEST_REQ_ID: message[Tag.TEST_REQ_ID]})
        return message

    def _read_message(self) -> FixFields:
        while (
            not 0
            < (body_end := self._buffer.find(b"\x0110=") + 1)
            <= (len(self._buffer) - TRAILER_LENGTH)
        ):
            data = self.connection.recv(65536)
            if not data:
                raise ConnectionResetError("the gateway closed the connection")
            self._buffer += data
        message = self._buffer[: body_end + TRAILER_LENGTH]
        self._buffer = self._buffer[len(message) :]
        body = message[:body_end].split(b"\x01", 2)[2]
        pairs = (field.split("=", 1) for field in body.decode().split("\x01")[:-1])
        fields = {int(tag): value for tag, value in pairs}
        self._received_count += 1
        is_well_formed = message == frame_body(body) and len(fields) == body.count(b"\x01")
        if not is_well_formed or int(fields[Tag.MSG_SEQ_NUM]) != self._received_count:
            raise Violation(f"FIX session: message {self._received_count} is {message!r}")
        return fields
