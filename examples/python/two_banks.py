"""Run two banks of a trial cluster. Usage: two_banks.py PAYER_URL PAYER_TOKEN_FILE PAYEE_URL PAYEE_TOKEN_FILE

Member 0 sends three instant payments as pacs.008. Member 1 accepts one, rejects one and lets one expire.
See pay.py for the retries that a real client adds.
"""

import json
import secrets
import sys
from dataclasses import dataclass
from datetime import datetime, timezone
from http.client import HTTPResponse
from pathlib import Path
from threading import Thread
from urllib.request import Request, urlopen
from xml.etree import ElementTree

TIMEOUT_MS = 7000
DEBTOR = "DE89370400440532013000"
OPEN_ACCOUNT = "GB29NWBK60161331926819"
CLOSED_ACCOUNT = "GB02NWBK60161331926820"
ACCOUNT_UNDER_REVIEW = "GB72NWBK60161331926821"

TRANSFER = """<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
  <GrpHdr>
    <MsgId>{id}</MsgId><CreDtTm>{now}</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    <PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>
  </GrpHdr>
  <CdtTrfTxInf>
    <PmtId><EndToEndId>NOTPROVIDED</EndToEndId><TxId>{id}</TxId></PmtId>
    <IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt><AccptncDtTm>{now}</AccptncDtTm><ChrgBr>SLEV</ChrgBr>
    <Dbtr><Nm>Erika Mustermann</Nm></Dbtr><DbtrAcct><Id><IBAN>{debtor}</IBAN></Id></DbtrAcct>
    <DbtrAgt><FinInstnId><BICFI>COBADEFFXXX</BICFI></FinInstnId></DbtrAgt>
    <CdtrAgt><FinInstnId><BICFI>NWBKGB2LXXX</BICFI></FinInstnId></CdtrAgt>
    <Cdtr><Nm>John Smith</Nm></Cdtr><CdtrAcct><Id><IBAN>{creditor}</IBAN></Id></CdtrAcct>
  </CdtTrfTxInf>
</FIToFICstmrCdtTrf></Document>"""

DECISION = """<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>
  <GrpHdr><MsgId>{id}</MsgId><CreDtTm>{now}</CreDtTm></GrpHdr>
  <OrgnlGrpInfAndSts><OrgnlMsgId>{id}</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInfAndSts>
  <TxInfAndSts>{status}</TxInfAndSts>
</FIToFIPmtStsRpt></Document>"""

STATUSES_BY_ACCOUNT = {
    OPEN_ACCOUNT: "<TxSts>ACCP</TxSts>",
    CLOSED_ACCOUNT: "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>",
}


@dataclass
class Gateway:
    url: str
    token_file: str

    def send_request(self, method: str, path: str, body: str = "", sequence: int | None = None) -> HTTPResponse:
        headers = {"Authorization": f"Bearer {Path(self.token_file).read_text().strip()}"}
        if sequence is not None:
            headers["Viewsync-Status-Sequence"] = str(sequence)
        response: HTTPResponse = urlopen(Request(self.url + path, body.encode() or None, headers, method=method))
        return response

    def put_setting(self, path: str, **fields: str) -> None:
        """Obtain a sequence first, so that a late copy of the request cannot undo a later setting."""
        with self.send_request("PUT", path, json.dumps(fields), sequence=0) as response:
            sequence = json.load(response)["status_sequence"]
        self.send_request("PUT", path, json.dumps(fields), sequence).close()

    def send_message(self, template: str, **fields: str) -> str:
        """Return the status and the reason code of the gateway's pacs.002."""
        message = template.format(now=datetime.now(timezone.utc).isoformat(), **fields)
        with self.send_request("POST", f"/v1/iso20022?instant_timeout_ms={TIMEOUT_MS}", message) as response:
            report = response.read().decode()
        return f"{find_text(report, 'TxSts')} {find_text(report, 'Rsn/Cd')}".strip()


def find_text(document: str, path: str) -> str:
    """Return the text of the first element whose path ends with path, in any namespace."""
    return ElementTree.fromstring(document).findtext(".//{*}" + path.replace("/", "/{*}"), "")


def decide_payments(payee: Gateway, payment_count: int) -> None:
    with payee.send_request("GET", "/v1/stream?reserved=true&follow=true&format=pacs.008") as stream:
        documents = (event["document"] for event in map(json.loads, stream) if event["type"] == "payment")
        for _ in range(payment_count):
            document = next(documents)
            creditor = find_text(document, "CdtrAcct/Id/IBAN")
            outcome = "no decision"
            if creditor in STATUSES_BY_ACCOUNT:
                # A bank credits its customer only if this final outcome is ACSC.
                status = STATUSES_BY_ACCOUNT[creditor]
                outcome = payee.send_message(DECISION, id=find_text(document, "MsgId"), status=status)
            sys.stdout.write(f"payee: from {find_text(document, 'Dbtr/Nm')} to {creditor}: {outcome}\n")


def run_banks(payer: Gateway, payee: Gateway) -> None:
    # The customers' IBANs settle on the first trial account of each bank, and no other member sees them.
    payer.put_setting("/v1/bank-codes/DE37040044", settlement_account="ZZ66000000000000000000")
    payee.put_setting("/v1/bank-codes/GBNWBK", settlement_account="ZZ39000000000000000001")
    payee.put_setting("/v1/acceptance", mode="manual")
    creditors = [OPEN_ACCOUNT, CLOSED_ACCOUNT, ACCOUNT_UNDER_REVIEW]
    Thread(target=decide_payments, args=(payee, len(creditors)), daemon=True).start()
    try:
        for creditor in creditors:
            outcome = payer.send_message(TRANSFER, id=secrets.token_hex(16), debtor=DEBTOR, creditor=creditor)
            sys.stdout.write(f"payer: to {creditor}: {outcome}\n")
    finally:
        payee.put_setting("/v1/acceptance", mode="automatic")


if __name__ == "__main__":
    payer_url, payer_token_file, payee_url, payee_token_file = sys.argv[1:]
    run_banks(Gateway(payer_url, payer_token_file), Gateway(payee_url, payee_token_file))
