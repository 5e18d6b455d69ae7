"""A FIX client that pipelines its requests, and reconnects after a failure."""

import socket
import time

from interfaces.observations import Answer, Message, Query
from interfaces.recording import fix_messages
from interfaces.recording.client import NO_ANSWER, RESPONSE_TIMEOUT_SECONDS, Client
from interfaces.recording.cluster import GATEWAY_HOST
from interfaces.recording.fix_session import FixFields, FixSession, Tag
from record_files import Violation
from request_fields import Fields, Request


def read_answer(report: FixFields) -> Answer:
    """The gateway's own doubt about a day is pending, and states no answer of the cluster."""
    if "clock does not rule out" in report.get(Tag.TEXT, ""):
        return fix_messages.decode_answer(report)._replace(reason="day_unproven")
    return fix_messages.decode_answer(report)


def read_order_state(report: FixFields) -> Fields | None:
    """Adds the claim that quantities are not stored, which the model must confirm."""
    state = fix_messages.decode_order_state(report)
    lacks_quantities = "not stored:" in report.get(Tag.TEXT, "")
    return state | {"has_quantities": False} if state and lacks_quantities else state


class FixClient(Client):
    interface = "fix"
    request_types = tuple(fix_messages.MESSAGE_TYPES)
    query_subjects = ("order",)
    max_batch_size = 6
    _session: FixSession | None = None

    def adapt_messages(self, messages: list[Message]) -> list[Message]:
        """Reports are matched by ClOrdID, so a batch has each ID once."""
        return list({message.request.id: message._replace(day=0) for message in messages}.values())

    def send_messages(self, messages: list[Message]) -> list[Answer]:
        start_time = time.time()
        reports = self._exchange_messages([fix_messages.encode_message(item) for item in messages])
        answers = []
        for request in (message.request for message in messages):
            report = reports.get(request.id)
            answer = read_answer(report) if report else NO_ANSWER
            answers.append(answer)
            if report:
                self._record_named_order(start_time, request, answer, report)
        return answers

    def send_query(self, query: Query) -> None:
        start_time = time.time()
        for report in self._exchange_messages([fix_messages.encode_query(query)]).values():
            if state := read_order_state(report):
                self.record_reading(start_time, query, state)

    def _record_named_order(
        self, start_time: float, request: Request, answer: Answer, report: FixFields
    ) -> None:
        """The report of a cancel or of a conflicting order also describes an earlier order."""
        is_conflict = request.type == "order" and answer.reason == "id_conflict"
        is_cancel = request.type == "cancel" and answer.outcome != "forbidden"
        if (is_conflict or is_cancel) and (state := read_order_state(report)):
            day = state.get("trading_day", 0)
            if is_conflict and not day:
                return  # The report does not name the day on which the ID is not an order's.
            query = Query("order", request.account, request.order_id or request.id, day)
            if answer.outcome == "accepted" and answer.duplicate:
                del state["status"]  # It is that of the original decision.
            is_first_acceptance = answer.outcome == "accepted" and not answer.duplicate
            sequence = answer.sequence if is_first_acceptance else None
            self.record_reading(start_time, query, state, sequence)

    def _exchange_messages(self, messages: list[tuple[str, FixFields]]) -> dict[str, FixFields]:
        """Returns the reports by ClOrdID. Some are missing if the connection failed."""
        reports = {}
        pending_ids = {fields[Tag.CL_ORD_ID] for _, fields in messages}
        try:
            session = self._session or self._open_session()
            for message_type, fields in messages:
                session.send_message(message_type, fields)
            while pending_ids:
                report = session.receive_message()
                request_id = report.get(Tag.CL_ORD_ID) or report.get(Tag.BUSINESS_REJECT_REF_ID, "")
                if request_id not in pending_ids:
                    raise Violation(f"FIX session: {report} answers none of {messages}")
                pending_ids.remove(request_id)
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
        self._session.log_on(self.password)
        return self._session
