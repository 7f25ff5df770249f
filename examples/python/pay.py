"""Pay exactly once, or cancel after a timeout. Usage: pay.py GATEWAY_URL TOKEN_FILE TIMEOUT_SECONDS PAYMENT_JSON"""

import json
import sys
import time
from http.client import HTTPException
from pathlib import Path
from urllib.error import HTTPError
from urllib.parse import urljoin
from urllib.request import Request, urlopen


def request_outcome(url: str, token: str, payment: dict[str, str]) -> dict[str, object] | None:
    """Send payment to url. Return its outcome, or None if the request must be sent again."""
    request = Request(url, json.dumps(payment).encode(), {"Authorization": f"Bearer {token}"})
    try:
        with urlopen(request, timeout=15) as response:
            outcome = json.load(response)
        if isinstance(outcome, dict) and outcome.get("id") == payment["id"]:
            return outcome
    except HTTPError as error:
        if error.code == 307:  # urllib does not follow the redirect of a POST.
            return request_outcome(urljoin(url, error.headers["Location"]), token, payment)
        is_from_gateway = error.headers["Viewsync-Gateway-Status"] == str(error.code)
        if is_from_gateway and error.code < 500 and error.code != 429:
            sys.exit(f"the last attempt was refused with status {error.code}: {error.read().decode()}")
    except (OSError, HTTPException, json.JSONDecodeError) as error:
        print(f"the request failed: {error}", file=sys.stderr)
    time.sleep(0.2)
    return None


def pay_or_cancel(gateway_url: str, token: str, timeout_seconds: float, payment: dict[str, str]) -> dict[str, object]:
    """Return the final outcome of payment. A cancellation returns "settled" if the payment executed first."""
    deadline = time.monotonic() + timeout_seconds
    outcome = None
    while outcome is None and time.monotonic() < deadline:
        outcome = request_outcome(f"{gateway_url}/v1/payments", token, payment)
    while outcome is None:
        outcome = request_outcome(f"{gateway_url}/v1/cancellations", token, payment)
    return outcome


if __name__ == "__main__":
    gateway_url, token_file, timeout_text, payment_json = sys.argv[1:]
    token = Path(token_file).read_text().strip()
    print(json.dumps(pay_or_cancel(gateway_url, token, float(timeout_text), json.loads(payment_json))))
