"""A Web Push endpoint that passes each push to its device."""

from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from fault_check.history import History
from fault_check.recorder.device import Device
from fault_check.recorder.hosts import ROUTER_ADDRESS
from fault_check.recorder.tasks import start_thread

PUSH_PORT = 8090


def get_endpoint_url(device: Device) -> str:
    return f"http://{ROUTER_ADDRESS}:{PUSH_PORT}/{device.name}"


def start_push_service(history: History, devices: dict[str, Device]) -> None:
    def deliver_push(device: Device, payload: bytes) -> None:
        history.record_event("push", device=device.name, byte_count=len(payload))
        with device.restart_lock:
            result = device.try_method("receive_push", payload=payload.hex())
        if result != "ok":
            history.record_event("push_error", device=device.name, error=result)

    class PushHandler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            payload = self.rfile.read(int(self.headers["Content-Length"]))
            start_thread(history, deliver_push, devices[self.path.lstrip("/")], payload)
            self.send_response(HTTPStatus.CREATED)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_: Any, **__: Any) -> None:
            """The history has each push."""

    start_thread(history, ThreadingHTTPServer((ROUTER_ADDRESS, PUSH_PORT), PushHandler).serve_forever)
