"""A FIX client that pipelines its requests, and reconnects after a failure."""

import itertools
import socket
import time

from interfaces.observations import Answer, Message, Query
from interfaces.recording import fix_messages
from interfaces.recording.client import NO_ANSWER, RESPONSE_TIMEOUT_SECONDS, Client, replace_fields
from interfaces.recording.cluster import GATEWAY_HOST
from interfaces.recording.fix_session import FixFields, FixSession, Tag
from record_files import Violation
from request_fields import Fields, Request

NEW_EXEC_TYPE = "0"


def read_order_state(report: FixFields) -> Fields | None:
    """Adds the claim that quantities are not stored, which the model must confirm."""
    state = fix_messages.decode_order_state(report)
    lacks_quantities = "not stored:" in report.get(Tag.TEXT, "")
    return state | {"has_quantities": False} if state is not None and lacks_quantities else state


class FixClient(Client):
    interface = "fix"
    request_types = tuple(fix_messages.MESSAGE_TYPES)
    query_subjects = ("order",)
    max_batch_size = 6
    _session: FixSession | None = None
    _locations = itertools.count()

    def adapt_messages(self, messages: list[Message]) -> list[Message]:
        """Reports are matched by ClOrdID, so a batch has each ID once."""
        return [
            replace_fields(item, trading_day=self.cluster.calendar.find_day(item.creation_time))
            for item in {message.request.id: message for message in messages}.values()
        ]

    def send_messages(self, messages: list[Message]) -> list[Answer]:
        start_time = time.time()
        reports = self._exchange_messages([fix_messages.encode_message(item) for item in messages])
        answers = []
        for request in (message.request for message in messages):
            report = reports.get(request.id)
            answer = fix_messages.decode_answer(report) if report else NO_ANSWER
            answers.append(answer)
            if report:
                self._record_named_order(start_time, request, answer, report)
        return answers

    def send_query(self, query: Query) -> None:
        start_time = time.time()
        for report in self._exchange_messages([fix_messages.encode_query(query)]).values():
            if report.get(Tag.TEXT) == "unknown: day_expired":
                self.record_reading(start_time, query, {"reason": "day_expired"})
            elif state := read_order_state(report):
                self.record_reading(start_time, query, state)

    def _record_named_order(
        self, start_time: float, request: Request, answer: Answer, report: FixFields
    ) -> None:
        """Many reports also state the status of an earlier order."""
        state = read_order_state(report)
        if state is None or answer.outcome not in ("accepted", "rejected"):
            return
        is_accepted = answer.outcome == "accepted"
        sequence = None
        if request.type == "cancel":
            day = request.order_day
            if is_accepted and not answer.duplicate:
                day, sequence = state["trading_day"], answer.sequence
            if is_accepted and state.get("status") == "cancelled":
                # The acceptance proves it, while a query says closed after any later expiry.
                del state["status"]
        elif answer.reason == "id_in_use":
            day = 0
        elif answer.reason in ("id_conflict", "possible_duplicate") or (
            is_accepted and answer.duplicate
        ):
            day = request.trading_day
        else:
            return
        query = Query("order", request.account, request.order_id or request.id, day)
        if request.type == "order" and answer.reason == "possible_duplicate":
            query = query._replace(is_previous_date=True)
        if is_accepted and answer.duplicate:
            query = query._replace(max_sequence=answer.sequence or 0)
        if not state or (
            state.get("has_quantities") is False and state.get("status") != "rejected"
        ):
            state = {"is_forgotten": True}
        self.record_reading(start_time, query, state, sequence)

    def _exchange_messages(self, messages: list[tuple[str, FixFields]]) -> dict[str, FixFields]:
        """Returns the first report of each ClOrdID. Some are missing if the connection failed.

        Each message has its own SenderLocationID, which tells its answer from later reports.
        """
        reports = {}
        pending_ids = {str(next(self._locations)): fields[Tag.CL_ORD_ID] for _, fields in messages}
        try:
            session = self._session or self._open_session()
            for location, (message_type, fields) in zip(pending_ids, messages):
                session.send_message(message_type, {Tag.SENDER_LOCATION_ID: location} | fields)
            while pending_ids:
                report = session.receive_message()
                request_id = report.get(Tag.CL_ORD_ID) or report.get(Tag.BUSINESS_REJECT_REF_ID, "")
                location = report.get(Tag.TARGET_LOCATION_ID, "")
                if location and report.get(Tag.EXEC_TYPE) == NEW_EXEC_TYPE:
                    if location in self._acknowledged_locations:
                        raise Violation(f"FIX session: {report} acknowledges an order again")
                    self._acknowledged_locations.add(location)
                expected_id = pending_ids.pop(location, None)
                if expected_id is None:
                    continue
                if request_id != expected_id:
                    raise Violation(f"FIX session: {report} answers none of {messages}")
                reports[request_id] = report
        except ConnectionError:
            if self._session:
                self._session.connection.close()
            self._session = None
        return reports

    def _open_session(self) -> FixSession:
        address = GATEWAY_HOST, self.cluster.get_fix_port(self.gateway)
        connection = socket.create_connection(address, RESPONSE_TIMEOUT_SECONDS)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        self._session = FixSession(connection, self.name)
        self._acknowledged_locations: set[str] = set()
        self._session.log_on(self.password)
        return self._session
