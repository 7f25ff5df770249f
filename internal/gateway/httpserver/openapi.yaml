openapi: 3.0.3
info:
  title: viewsync member gateway
  version: "1"
  description: |
    One member's access to the cluster. A payment executes at most once per ID, so the answer to any
    failure or timeout is to send the same payment again. To give a payment up, cancel it until you get an
    outcome. An outcome is reported only after f+1 replicas agree on it. Unknown or repeated JSON names and
    query parameters are refused. Every response of a gateway has the header Viewsync-Gateway-Status.
servers:
  - url: http://127.0.0.1:7103
    description: Member 0 of a cluster with the default ports. Other hosts require https.
security:
  - token: []
paths:
  /v1/payments:
    post:
      operationId: submitPayment
      x-scope: pay
      summary: Submit one payment and wait until it is saved
      parameters:
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/fence"
        - $ref: "#/components/parameters/redirectFence"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Payment"}
      responses:
        "200":
          description: The payment is saved, now or by an earlier call. It settled or was rejected.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        "307": {$ref: "#/components/responses/Resend"}
        "409":
          description: |
            This call paid nothing and used up no ID. The reason is duplicate_id if the ID or the UETR
            belongs to a payment with other content, or future_date. With duplicate_id and expired_date the status is
            unknown, because an earlier call may have made the payment. A return may also get
            return_exceeds_original, unknown_original or ambiguous_original.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        "412": {$ref: "#/components/responses/StaleFence"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: findPayment
      x-scope: read-own
      summary: Look up one of the member's payments by exactly one of id and uetr
      description: |
        Unlike a path, a query parameter passes unchanged through proxies that normalize URLs. A payment of
        protocol version 1 is found by uetr only if that was its ID.
      parameters:
        - name: id
          in: query
          schema: {$ref: "#/components/schemas/PaymentID"}
        - name: uetr
          in: query
          schema: {$ref: "#/components/schemas/UETR"}
        - $ref: "#/components/parameters/lookupFence"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The payment is saved.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/OrderedPayment"}
        "202": {$ref: "#/components/responses/Pending"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /v1/iso20022:
    post:
      operationId: exchangeISO20022
      x-scope: pay
      summary: Pay, return, decide or look up with an ISO 20022 message, and get the outcomes as pacs.002
      description: |
        pacs.008 and pacs.004 execute like a batch of up to 10,000 transactions in 16 MiB. pacs.002 decides on the
        reserved payments whose MsgId it names. pacs.028 looks up to 100 payments up by TxId or UETR, and needs the scope
        read-own in place of pay. Every message is safe to repeat with the same parameters. Errors have a JSON body.
      parameters:
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/fence"
        - $ref: "#/components/parameters/redirectFence"
        - $ref: "#/components/parameters/pinnedDay"
        - $ref: "#/components/parameters/batchSequence"
        - $ref: "#/components/parameters/messageIDs"
        - name: instant_timeout_ms
          in: query
          description: Unless it is 0, a payment with LclInstrm/Cd INST and no XpryDtTm requires acceptance until this long after its AccptncDtTm. With 0, such a payment is refused.
          schema: {type: integer, minimum: 0, maximum: 60000, default: 0}
        - name: ignore_elements
          in: query
          description: The elements that are not read, separated by commas, such as UltmtDbtr,Dbtr/Id. A customer's data that the payee would not get must be listed.
          schema: {type: string}
        - name: shorten_references
          in: query
          description: Cuts off remittance text above 140 characters, and omits the structured parts that the payee cannot get. Both are otherwise refused.
          schema: {type: boolean, default: false}
        - name: conflicts
          in: query
          description: |
            The body is JSON, and names transactions of messages that got duplicate_id when they were sent as JSON, as
            `viewsync submit` sends them. A pacs.028 about such a message then does not get the outcome of the other payment.
          schema: {type: boolean, default: false}
      requestBody:
        required: true
        content:
          application/xml:
            schema: {type: string}
          application/json:
            schema:
              type: array
              maxItems: 1000
              items:
                description: It has exactly one of id and uetr.
                type: object
                additionalProperties: false
                required: [message_id]
                properties:
                  message_id: {type: string}
                  id: {type: string}
                  uetr: {type: string}
      responses:
        "204":
          description: The conflicts are recorded.
        "200":
          description: A pacs.002.001.10 with one TxInfAndSts for each transaction, in the same order.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/xml: {}
        "307": {$ref: "#/components/responses/Resend"}
        "412": {$ref: "#/components/responses/StaleFence"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/payment-batches:
    post:
      operationId: submitBatch
      x-scope: pay
      summary: Submit payments that execute in order, and wait until all are saved
      description: |
        The batch is validated as a whole, and each payment then has its own outcome. Other payments
        may execute between those of a batch.
      parameters:
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/fence"
        - $ref: "#/components/parameters/redirectFence"
        - $ref: "#/components/parameters/pinnedDay"
        - $ref: "#/components/parameters/batchSequence"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [payments]
              properties:
                payments:
                  type: array
                  minItems: 1
                  maxItems: 10000
                  items: {$ref: "#/components/schemas/Payment"}
      responses:
        "200":
          description: One outcome for each payment, in the same order.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema:
                type: object
                required: [outcomes]
                properties:
                  outcomes:
                    type: array
                    items: {$ref: "#/components/schemas/Outcome"}
        "307": {$ref: "#/components/responses/Resend"}
        "412": {$ref: "#/components/responses/StaleFence"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/payment-stream:
    post:
      operationId: submitPaymentStream
      x-scope: pay
      summary: Submit one payment a line, and receive one response a line while the upload continues
      description: |
        Each line of the request is a Payment, with an optional fencing token in the field fence. Each line that
        is not blank gets an Outcome or a LineError, in order. After a break, resend every line without an Outcome.
      parameters:
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/fence"
        - name: order
          in: query
          description: With strict, the first line that fails ends the stream. With none, lines may execute in any order.
          schema: {type: string, enum: [sequential, strict, none], default: sequential}
      requestBody:
        required: true
        content:
          application/x-ndjson:
            schema: {type: string, format: binary}
      responses:
        "200":
          description: One Outcome or LineError a line.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/x-ndjson:
              schema: {type: string, format: binary}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}
  /v1/payments/{id}:
    get:
      operationId: getPayment
      x-scope: read-own
      summary: Look up one of the member's payments
      parameters:
        - $ref: "#/components/parameters/paymentID"
        - $ref: "#/components/parameters/lookupFence"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The payment is saved.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/OrderedPayment"}
        "202": {$ref: "#/components/responses/Pending"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /v1/payments/{id}/cancellation:
    post:
      operationId: cancelPayment
      x-scope: pay
      summary: Give up a payment, and get its final outcome
      description: |
        The body is the payment, return, funding or defunding as it was submitted. Unless that has executed, the
        cancellation uses up its ID and UETR, and every later copy gets the same outcome. Cancelling a funding or
        defunding needs the scope liquidity instead of pay.
      parameters:
        - $ref: "#/components/parameters/paymentID"
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Payment"}
      responses:
        "200": {$ref: "#/components/responses/FinalOutcome"}
        "409": {$ref: "#/components/responses/CancellationRefused"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cancellations:
    post:
      operationId: cancelPaymentByBody
      x-scope: pay
      summary: Give up a payment whose ID cannot be a segment of a path
      description: |
        This is cancelPayment for any ID. It also passes through proxies that normalize URLs.
      parameters:
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Payment"}
      responses:
        "200": {$ref: "#/components/responses/FinalOutcome"}
        "409": {$ref: "#/components/responses/CancellationRefused"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/payments/{id}/receipt:
    get:
      operationId: getReceipt
      x-scope: read-own
      summary: Get a proof of a payment's position and outcome
      parameters:
        - $ref: "#/components/parameters/paymentID"
        - $ref: "#/components/parameters/lookupFence"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: A document for `viewsync receipt verify`.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Receipt"}
        "202": {$ref: "#/components/responses/Pending"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /v1/receipts/{position}:
    get:
      operationId: getReceiptAt
      x-scope: read-own
      summary: Get a proof of a payment that the member sent or received
      description: With the scope read-all, the payment may be any member's. Otherwise it fails with not_found.
      parameters:
        - name: position
          in: path
          required: true
          description: The sequence and the index from an outcome, a stream event or a statement.
          schema: {type: string, pattern: "^[0-9]+-[0-9]+$", example: 5-0}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: A document for `viewsync receipt verify`.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Receipt"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts:
    post:
      operationId: openAccount
      x-scope: administer
      summary: Open an account with a zero balance
      description: |
        It fails with account_exists if another member owns the ID, or with invalid_iban,
        bank_code_not_owned, bank_code_in_use or account_limit.
      parameters:
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [account]
              properties:
                account: {$ref: "#/components/schemas/AccountID"}
      responses:
        "201":
          description: The account was opened.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Account"}
        "200":
          description: The member already owns the account.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Account"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/account-batches:
    post:
      operationId: openAccountBatch
      x-scope: administer
      summary: Open many accounts with a zero balance
      description: |
        One invalid ID refuses the whole batch. Each account then has its own outcome, with the reasons of
        openAccount. A retry is safe, and reports the accounts of an earlier attempt as existing.
      parameters:
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [accounts]
              properties:
                accounts:
                  type: array
                  minItems: 1
                  maxItems: 10000
                  items: {$ref: "#/components/schemas/AccountID"}
      responses:
        "200":
          description: The outcome of each account, in order.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema:
                type: object
                required: [outcomes]
                properties:
                  outcomes:
                    type: array
                    items:
                      type: object
                      required: [account, status]
                      properties:
                        account: {$ref: "#/components/schemas/AccountID"}
                        status: {type: string, enum: [opened, existing, refused]}
                        reason: {type: string}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}:
    get:
      operationId: getAccount
      x-scope: read-own
      summary: Read the balance of one of the member's accounts
      description: |
        The read is ordered like a payment, so it reflects every payment that was saved before the
        call. It fails with unknown_account or, only with the scope read-all, not_authorized.
      parameters:
        - name: account
          in: path
          required: true
          schema: {$ref: "#/components/schemas/AccountID"}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The balance.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Account"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/status:
    put:
      operationId: setAccountStatus
      x-scope: administer
      summary: Block, unblock or close one of the member's accounts
      description: |
        It fails with account_not_empty, account_closed or status_superseded, or as getAccount does. Every change of
        an account but the first needs Viewsync-Fence.
      parameters:
        - name: account
          in: path
          required: true
          schema: {$ref: "#/components/schemas/AccountID"}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/fence"
        - $ref: "#/components/parameters/statusSequence"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [status]
              properties:
                status: {$ref: "#/components/schemas/AccountStatus"}
      responses:
        "200":
          description: The account has the status.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Account"}
        "202":
          description: Viewsync-Status-Sequence was 0, and nothing has changed.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Account"}
        "412": {$ref: "#/components/responses/StaleFence"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/liquidity:
    post:
      operationId: moveLiquidity
      x-scope: liquidity
      summary: Fund or defund any member's account, as the settlement agent
      description: Like a payment, it executes at most once per ID. Any other member's gets 409 with not_authorized, unless it repeats an agent's.
      parameters:
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/fence"
        - $ref: "#/components/parameters/redirectFence"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Payment"}
      responses:
        "200":
          description: It is saved, now or by an earlier call. It settled or was rejected.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        "307": {$ref: "#/components/responses/Resend"}
        "409":
          description: This call moved no money and used up no ID, as in submitPayment.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcome"}
        "412": {$ref: "#/components/responses/StaleFence"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/bank-codes/{code}:
    put:
      operationId: setSettlementAccount
      x-scope: administer
      summary: Settle the payments from and to every IBAN under a bank code on one account
      description: |
        The IBANs need no opening, and only the payer and the payee see them. The response takes about two seconds, in which
        the other gateways learn of the change. A mapping can be changed, but never removed. It fails with unknown_account,
        account_closed, ambiguous_account, bank_code_not_owned, account_limit, or bank_code_in_use if another account exists
        under a code that is not yet mapped.
      parameters:
        - name: code
          in: path
          required: true
          description: The country code and the bank identifier of the IBANs.
          schema: {type: string, example: DE37040044}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/statusSequence"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/BankCodeRequest"}
      responses:
        "200":
          description: The mapping is in force.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BankCode"}
        "202": {$ref: "#/components/responses/IssuedSequence"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/acceptance:
    put:
      operationId: setAcceptance
      x-scope: administer
      summary: Set what happens to incoming payments that require acceptance
      parameters:
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/statusSequence"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Acceptance"}
      responses:
        "200":
          description: The mode is in force.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Acceptance"}
        "202": {$ref: "#/components/responses/IssuedSequence"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/decisions:
    post:
      operationId: submitDecisions
      x-scope: pay
      summary: Accept or reject reserved payments, and wait for their final outcomes
      description: |
        The first decision on a payment counts, so the request is safe to repeat. An acceptance after the deadline gets
        expired. One invalid decision refuses the whole request.
      parameters:
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Decisions"}
      responses:
        "200":
          description: The final outcome of each payment, in the order of the decisions.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/DecisionOutcomes"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/Error"}
  /v1/position:
    get:
      operationId: getPosition
      x-scope: read-own
      summary: Get the member's balance, reservations and net position of the day
      parameters:
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: It reflects every payment that was saved before the call.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/MemberPosition"}
        default: {$ref: "#/components/responses/Error"}
  /v1/members:
    get:
      operationId: listMembers
      x-scope: any
      summary: List the members with their names and bank codes
      parameters:
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: Every member, past and present, in order.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Members"}
        default: {$ref: "#/components/responses/Error"}
  /v1/business-day:
    get:
      operationId: getCurrentDay
      x-scope: any
      summary: Get the open business day
      parameters:
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The open day. Every earlier one has closed.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/CurrentDay"}
        default: {$ref: "#/components/responses/Error"}
  /v1/days/{date}:
    get:
      operationId: getDayReport
      x-scope: read-all
      summary: Get the signed balances, turnover and net positions of a closed business day
      description: It fails with day_not_closed, or with not_found before the first business day.
      parameters:
        - name: date
          in: path
          required: true
          schema: {type: string, format: date}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: A document for `viewsync day verify`.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/DayReport"}
        default: {$ref: "#/components/responses/Error"}
  /v1/stream:
    get:
      operationId: streamPayments
      x-scope: read-own
      summary: Stream the ordered payments, without gaps
      description: |
        With the scope read-all it has those of all members, and otherwise those that this member sent or received.
        To resume, pass the cursor of the last event that you processed. A response without an end
        event is incomplete. A start that this cluster has not reached fails with invalid_cursor.
        Generated clients that buffer a whole response use getStreamPage instead.
      parameters:
        - $ref: "#/components/parameters/startCursor"
        - $ref: "#/components/parameters/fromSequence"
        - $ref: "#/components/parameters/fromIndex"
        - $ref: "#/components/parameters/fingerprint"
        - $ref: "#/components/parameters/incoming"
        - $ref: "#/components/parameters/reserved"
        - $ref: "#/components/parameters/streamFormat"
        - name: follow
          in: query
          description: Waits for new payments, instead of ending after those saved before the call.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: Not one JSON document, but one StreamEvent on each line.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/x-ndjson:
              schema: {type: string, format: binary}
        # With a default response, generated clients would parse the stream as an Error.
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}
  /v1/stream/page:
    get:
      operationId: getStreamPage
      x-scope: read-own
      summary: Read the next payments of the stream as one JSON document
      description: A page ends at limit payments, after those saved before the call, or at the timeout.
      parameters:
        - $ref: "#/components/parameters/startCursor"
        - $ref: "#/components/parameters/fromSequence"
        - $ref: "#/components/parameters/fromIndex"
        - $ref: "#/components/parameters/fingerprint"
        - $ref: "#/components/parameters/incoming"
        - $ref: "#/components/parameters/reserved"
        - $ref: "#/components/parameters/streamFormat"
        - name: limit
          in: query
          schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The page.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/StreamPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/statements/{date}:
    get:
      operationId: getStatement
      x-scope: read-own
      summary: Stream the member's debits and credits of a business day, with its opening and closing balance
      description: |
        The statement of the open day has every payment that was saved before the call. A day that has not
        begun fails with not_found. A response without the closing balance or the end tag as its last line is incomplete.
      parameters:
        - name: date
          in: path
          required: true
          description: YYYY-MM-DD, or current for the open day.
          schema: {type: string, example: "2027-01-08"}
        - name: format
          in: query
          schema: {type: string, enum: [csv, camt.053], default: csv}
        - name: resumable
          in: query
          description: Adds lines with a cursor, as a row with the entry `cursor` or as an XML comment.
          schema: {type: boolean, default: false}
        - name: cursor
          in: query
          description: Selects the lines after the one with this cursor, at any gateway of the member.
          schema: {type: string}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The statement, as docs/integrating/statements.md describes it.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            text/csv:
              schema: {type: string, format: binary}
            application/xml:
              schema: {type: string, format: binary}
        4XX: {$ref: "#/components/responses/Error"}
        5XX: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      x-scope: monitor
      summary: Get the role and the problems of this gateway
      responses:
        "200":
          description: The status.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/GatewayStatus"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      x-scope: monitor
      summary: Get the Prometheus metrics of this process
      responses:
        "200":
          description: The metrics.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: checkReadiness
      x-scope: any
      summary: Wait until the gateway can pay
      parameters:
        - $ref: "#/components/parameters/timeout"
      responses:
        "204":
          description: The cluster has just confirmed the paying session, which this gateway holds or reaches.
        default: {$ref: "#/components/responses/Error"}
  /openapi.yaml:
    get:
      operationId: getOpenAPIDocument
      x-scope: any
      summary: Get this document
      responses:
        "200":
          description: This document.
          headers:
            Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
          content:
            application/yaml:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: |
        A token from `viewsync tokens create` with the operation's x-scope, or the content of
        gateway.token, which has every scope. read-all includes read-own, and administer includes monitor.
        A token may expire, after which it gets 401 and its streams end. It may also have a largest amount and a
        list of accounts. A request that sends or cancels a new transfer beyond those, or decides on one, gets 403
        token_limit_exceeded and sends nothing; a transfer that is already saved gets its outcome. Neither refusal
        says that an earlier request with the same IDs has not paid.
        A gateway with the setting gateway.client_ca also requires a TLS client certificate, and a token may be bound
        to one. A request without that certificate gets 401.
  parameters:
    timeout:
      name: timeout_ms
      in: query
      description: How long the gateway waits for the cluster.
      schema: {type: integer, minimum: 1, maximum: 60000, default: 10000}
    statusSequence:
      name: Viewsync-Status-Sequence
      in: header
      description: |
        Send 0 to get status_sequence, and then that value with every attempt of this change. No copy of the change can
        then undo a later one. It gets 409 with status_superseded instead. The acceptance mode and all mappings of a
        member share one order, and the status of each account has its own.
      schema: {type: integer, format: int64, minimum: 0}
    fence:
      name: Viewsync-Fence
      in: header
      description: |
        An optional fencing token, for a client that does not follow redirects. Send 0.0 at first. If an error
        has this header, send the request again at once with that value, and keep the value for later requests.
      schema: {type: string, example: "0.0"}
    redirectFence:
      name: fence
      in: query
      description: Only the Location of a 307 sets it. Viewsync-Fence takes precedence.
      schema: {type: integer, format: int64, minimum: 0}
    lookupFence:
      name: fence
      in: query
      description: With false the lookup records nothing, which suits polling. Its 404 then promises nothing.
      schema: {type: boolean, default: true}
    pinnedDay:
      name: Viewsync-Business-Day
      in: header
      description: If an error has this header, copy it to the later attempts of that batch only. Later dates then stay future_date.
      schema: {type: string, format: date}
    batchSequence:
      name: Viewsync-Batch-Sequence
      in: header
      description: |
        With Viewsync-Fence, send 0 in the first attempt of a batch. If an error has this header, copy it to the
        later attempts of that batch only. Its refused rows then stay refused.
      schema: {type: string, example: "0"}
    messageIDs:
      name: Viewsync-Message-Ids
      in: header
      description: |
        The ISO 20022 message of each payment, as COUNT:MSGID for each run of payments, with commas between them. Escape each
        MsgId like a query parameter. A pacs.028 that names another message then does not get the payment's outcome.
      schema: {type: string, example: "2:first,1:second"}
    paymentID:
      name: id
      in: path
      required: true
      schema: {$ref: "#/components/schemas/PaymentID"}
    startCursor:
      name: cursor
      in: query
      description: Excludes from_sequence and from_index. Unlike those, it names its cluster.
      schema: {$ref: "#/components/schemas/Cursor"}
    fromSequence:
      name: from_sequence
      in: query
      description: The first block, which is 1 unless given.
      schema: {type: integer, format: int64, minimum: 0}
    fromIndex:
      name: from_index
      in: query
      description: Skips the payments of block from_sequence that have a lower index.
      schema: {type: integer, format: int64, minimum: 0, maximum: 4294967295}
    fingerprint:
      name: fingerprint
      in: query
      description: The cluster that reported from_sequence and from_index. It is required to start after the first position.
      schema: {type: string, pattern: "^[0-9a-fA-F]{64}$"}
    reserved:
      name: reserved
      in: query
      description: Selects the payments that wait for this member's decision, in place of final outcomes. It excludes incoming.
      schema: {type: boolean, default: false}
    streamFormat:
      name: format
      in: query
      description: Adds document to each payment and return. It needs incoming or reserved.
      schema: {type: string, enum: [pacs.008]}
    incoming:
      name: incoming
      in: query
      description: Selects the settled payments whose creditor this member owns.
      schema: {type: boolean, default: false}
  headers:
    GatewayStatus:
      description: The HTTP status. If it is absent or differs, a proxy has written the response, and the outcome is unknown.
      required: true
      schema: {type: integer}
    RetryAfter:
      description: The delay before a retry, in seconds. It accompanies 429, 503 and 504.
      schema: {type: integer}
    Fence:
      description: The value of the request header Viewsync-Fence for the resend, and for later requests.
      schema: {type: string, pattern: '^0\.[0-9]+$', example: "0.57"}
    BatchSequence:
      description: The value of the request header Viewsync-Batch-Sequence for all later attempts of this batch.
      schema: {type: string, example: "57"}
    BusinessDay:
      description: The value of the request header Viewsync-Business-Day for all later attempts of this batch.
      schema: {type: string, format: date}
  responses:
    IssuedSequence:
      description: Viewsync-Status-Sequence was 0, and nothing has changed.
      headers:
        Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
      content:
        application/json:
          schema:
            type: object
            required: [status_sequence]
            properties:
              status_sequence: {type: integer, format: int64, description: The value for Viewsync-Status-Sequence.}
    Pending:
      description: The gateway has accepted the payment and is waiting for the cluster, or for the payee's decision.
      headers:
        Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Outcome"}
    FinalOutcome:
      description: The outcome that the payment already had, or the status rejected with the reason cancelled.
      headers:
        Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Outcome"}
    CancellationRefused:
      description: |
        The payment itself is refused, as in submitPayment, so it is not cancelled and the status is unknown. A caller that
        is still waiting may resend it with success. With duplicate_id or expired_date, it may have settled.
      headers:
        Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Outcome"}
    NotFound:
      description: |
        The payment has not executed, and no request that was sent before this lookup will execute it. A payment
        with a date may also have left the duplicate window.
      headers:
        Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    Resend:
      description: |
        The request has had no effect, because it may be older than a 404 or 409 for one of its identifiers. If it is
        still intended, send it to Location. A request with Viewsync-Fence gets 412 instead.
      headers:
        Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
        Location:
          description: A relative reference to the same path and query, with the parameter fence.
          required: true
          schema: {type: string, example: "payments?fence=57"}
        Viewsync-Fence: {$ref: "#/components/headers/Fence"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    StaleFence:
      description: The request has had no effect. If it is still intended, send it again with these headers.
      headers:
        Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
        Viewsync-Fence: {$ref: "#/components/headers/Fence"}
        Viewsync-Batch-Sequence: {$ref: "#/components/headers/BatchSequence"}
        Viewsync-Business-Day: {$ref: "#/components/headers/BusinessDay"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    OutcomeUnknown:
      description: The outcome is unknown; retry with the same ID, and with any of these headers that a 412 would have.
      headers:
        Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
        Viewsync-Fence: {$ref: "#/components/headers/Fence"}
        Viewsync-Batch-Sequence: {$ref: "#/components/headers/BatchSequence"}
        Viewsync-Business-Day: {$ref: "#/components/headers/BusinessDay"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    Error:
      description: The request failed. Retry after 429 and 503.
      headers:
        Viewsync-Gateway-Status: {$ref: "#/components/headers/GatewayStatus"}
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
  schemas:
    PaymentID:
      description: |
        Chosen by the member, and unique among its payments: for ever if the payment has no date, and
        otherwise for the duplicate window. No control characters.
      type: string
      minLength: 1
      maxLength: 36
    AccountID:
      description: |
        An IBAN, in either case and with or without spaces, or at most 34 bytes of UTF-8 that are
        compared exactly. No control characters.
      type: string
      minLength: 1
    Date:
      description: The settlement date. It is at most the current business day, and within the duplicate window.
      type: string
      format: date
    UETR:
      description: A UUID in either case. It is unique among the member's payments, as the ID is.
      type: string
      pattern: "^[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}$"
    SecondaryID:
      description: An identifier of ISO 20022. It is part of the content, and need not be unique.
      type: string
      maxLength: 36
    ExpectedCreditorMember:
      description: The payment is rejected unless this member owns the creditor account.
      type: integer
      minimum: 0
      maximum: 65535
    Time:
      description: The time of the block. Payments of protocol version 1 have none.
      type: string
      format: date-time
    Cursor:
      description: An opaque position in the stream of one cluster.
      type: string
    Amount:
      description: An exact decimal in major units. It is a string, never a JSON number.
      type: string
      pattern: '^-?([0-9]+\.?[0-9]*|\.[0-9]+)$'
      example: "12.50"
    Reason:
      description: Why the status is rejected or unknown.
      type: string
      enum:
        - invalid_amount
        - unknown_account
        - ambiguous_account
        - not_authorized
        - account_blocked
        - account_closed
        - liquidity_limit
        - return_exceeds_original
        - unknown_original
        - ambiguous_original
        - wrong_creditor_member
        - creditor_member_required
        - insufficient_funds
        - duplicate_id
        - future_date
        - expired_date
        - cancelled
        - expired
        - unreadable_envelope
        - rejected_by_payee
        - payee_offline
        - reservation_limit
        - invalid_deadline
        - not_reserved
    CreditorMember:
      description: The owner of the creditor of a payment that has settled or been reserved, or of the debtor of a defunding.
      type: integer
    Sequence:
      description: The number of a block, from 1.
      type: integer
      format: int64
    Index:
      description: The number of instructions, of any kind, that the block executed before this one.
      type: integer
      format: int64
    Purpose:
      description: Why money moves. An answer omits it for a payment.
      type: string
      enum: [payment, return, funding, defunding]
    ReturnReason:
      description: A code such as AC04, of at most 35 bytes.
      type: string
    Original:
      description: |
        The payment that a return pays back. A request names it by sequence and index, or by any of its five
        identifiers. Every field that it gives must match the payment's field of that name. An answer has
        sequence, index, member, id and amount.
      type: object
      additionalProperties: false
      properties:
        sequence: {$ref: "#/components/schemas/Sequence"}
        index: {$ref: "#/components/schemas/Index"}
        member: {type: integer, description: The member that sent the payment.}
        id: {$ref: "#/components/schemas/PaymentID"}
        uetr: {$ref: "#/components/schemas/UETR"}
        transaction_id: {$ref: "#/components/schemas/SecondaryID"}
        instruction_id: {$ref: "#/components/schemas/SecondaryID"}
        end_to_end_id: {$ref: "#/components/schemas/SecondaryID"}
        amount: {$ref: "#/components/schemas/Amount"}
        debtor: {$ref: "#/components/schemas/AccountID"}
        creditor: {$ref: "#/components/schemas/AccountID"}
        creditor_member: {type: integer, description: The member that received the payment.}
        reference: {type: string, maxLength: 140}
        date: {$ref: "#/components/schemas/Date"}
    Payment:
      description: |
        A payment needs debtor and creditor, a funding only creditor, and a defunding only debtor. A return needs
        original, and may have only debtor, currency, reference, return_reason and date besides.
      type: object
      additionalProperties: false
      required: [id, amount]
      properties:
        purpose: {$ref: "#/components/schemas/Purpose"}
        original: {$ref: "#/components/schemas/Original"}
        return_reason: {$ref: "#/components/schemas/ReturnReason"}
        id: {$ref: "#/components/schemas/PaymentID"}
        debtor: {$ref: "#/components/schemas/AccountID"}
        creditor: {$ref: "#/components/schemas/AccountID"}
        amount: {$ref: "#/components/schemas/Amount"}
        currency: {type: string, description: "If present, it must be the cluster's.", example: EUR}
        reference: {type: string, maxLength: 140}
        date: {$ref: "#/components/schemas/Date"}
        uetr: {$ref: "#/components/schemas/UETR"}
        end_to_end_id: {$ref: "#/components/schemas/SecondaryID"}
        instruction_id: {$ref: "#/components/schemas/SecondaryID"}
        transaction_id: {$ref: "#/components/schemas/SecondaryID"}
        expected_creditor_member: {$ref: "#/components/schemas/ExpectedCreditorMember"}
        expires_at: {$ref: "#/components/schemas/Deadline"}
        debtor_name: {$ref: "#/components/schemas/PartyName"}
        creditor_name: {$ref: "#/components/schemas/PartyName"}
        debtor_address: {$ref: "#/components/schemas/PartyAddress"}
        creditor_address: {$ref: "#/components/schemas/PartyAddress"}
        debtor_bic: {$ref: "#/components/schemas/BIC"}
        creditor_bic: {$ref: "#/components/schemas/BIC"}
        purpose_code: {$ref: "#/components/schemas/PurposeCode"}
        requires_acceptance: {$ref: "#/components/schemas/RequiresAcceptance"}
    RequiresAcceptance:
      type: boolean
      description: |
        If the creditor's member has the manual mode, the amount is reserved until it decides, and the call waits for that.
        It needs an expires_at that is at most 60 s ahead.
    PayeeReason:
      type: string
      pattern: "^[A-Z0-9]{4}$"
      description: The code with which the payee has rejected the payment.
      example: AC04
    Reservation:
      description: Where the payment was reserved. The position of a final outcome is that of the decision or release.
      type: object
      required: [sequence, index]
      properties:
        sequence: {$ref: "#/components/schemas/Sequence"}
        index: {$ref: "#/components/schemas/Index"}
    AcceptanceMode:
      type: string
      enum: [automatic, manual, offline]
      description: A payment that requires acceptance settles at once, is reserved for a decision, or is rejected at once.
    BankCodeRequest:
      type: object
      additionalProperties: false
      required: [settlement_account]
      properties:
        settlement_account: {type: string, description: An account of the member.}
    BankCode:
      description: The mapping applies to every payment after the position.
      type: object
      required: [code, settlement_account, sequence, index]
      properties:
        code: {type: string}
        settlement_account: {type: string}
        sequence: {type: integer, format: int64}
        index: {type: integer}
    Acceptance:
      type: object
      additionalProperties: false
      required: [mode]
      properties:
        mode: {$ref: "#/components/schemas/AcceptanceMode"}
    Decision:
      description: It names a payment by the position of its event in the stream of reserved payments.
      type: object
      additionalProperties: false
      required: [sequence, index, accept]
      properties:
        sequence: {$ref: "#/components/schemas/Sequence"}
        index: {$ref: "#/components/schemas/Index"}
        accept: {type: boolean}
        reason: {$ref: "#/components/schemas/PayeeReason"}
    Decisions:
      type: object
      additionalProperties: false
      required: [decisions]
      properties:
        decisions:
          type: array
          minItems: 1
          maxItems: 10000
          items: {$ref: "#/components/schemas/Decision"}
    DecisionOutcome:
      description: A position at which nothing was reserved for this member has the status unknown, the reason not_reserved and an empty id.
      type: object
      required: [id, status, reservation, repeated]
      properties:
        id: {type: string, description: The payer's ID of the payment.}
        status: {type: string, enum: [settled, rejected, unknown]}
        reason: {$ref: "#/components/schemas/Reason"}
        creditor_member: {$ref: "#/components/schemas/CreditorMember"}
        reservation: {$ref: "#/components/schemas/Reservation"}
        payee_reason: {$ref: "#/components/schemas/PayeeReason"}
        sequence: {$ref: "#/components/schemas/Sequence"}
        index: {$ref: "#/components/schemas/Index"}
        time: {$ref: "#/components/schemas/Time"}
        business_day: {$ref: "#/components/schemas/BusinessDay"}
        repeated: {type: boolean, description: The payment had its final outcome before this decision.}
    DecisionOutcomes:
      type: object
      required: [outcomes]
      properties:
        outcomes:
          type: array
          items: {$ref: "#/components/schemas/DecisionOutcome"}
    Member:
      type: object
      required: [id, name, active, bank_codes, mapped_bank_codes]
      properties:
        id: {type: integer}
        name: {type: string}
        active: {type: boolean, description: It is false once the member has left the cluster.}
        bank_codes:
          description: The codes under which every IBAN is this member's. At most 40,000 are listed over all members.
          type: array
          items: {type: string, example: DE37040044}
        mapped_bank_codes:
          description: Those of bank_codes that have a settlement account.
          type: array
          items: {type: string}
    Members:
      type: object
      required: [members]
      properties:
        members:
          type: array
          items: {$ref: "#/components/schemas/Member"}
    MemberPosition:
      type: object
      required: [member, business_day, currency, balance, net_position, reserved, reserved_count, incoming_reserved, incoming_reserved_count, acceptance_mode, sequence, index]
      properties:
        member: {type: integer}
        business_day: {type: string, format: date, description: The open day.}
        currency: {type: string}
        balance: {type: string, description: "The sum of the member's balances, which includes reserved."}
        net_position: {type: string, description: "What the member has received from other members on the open day, less what it has paid them."}
        reserved: {type: string, description: The sum of the member's payments that wait for a decision.}
        reserved_count: {type: integer}
        incoming_reserved: {type: string, description: The sum of the payments that wait for this member's decision.}
        incoming_reserved_count: {type: integer}
        acceptance_mode: {$ref: "#/components/schemas/AcceptanceMode"}
        sequence: {$ref: "#/components/schemas/Sequence"}
        index: {$ref: "#/components/schemas/Index"}
    PartyName:
      type: string
      maxLength: 140
      description: |
        Names, addresses, BICs and the purpose code need protocol version 5. Like the reference, they are encrypted for
        the payer and the payee. Together with the reference they may have 2,000 bytes in UTF-8.
    PartyAddress: {type: string, maxLength: 700}
    BIC: {type: string, pattern: "^[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?$", example: COBADEFFXXX}
    PurposeCode: {type: string, maxLength: 4, example: SALA}
    Deadline:
      type: string
      format: date-time
      description: |
        The latest block time at which a payment may settle, to the millisecond. After it, the outcome is rejected with the
        reason expired. It needs protocol version 5. Responses show it in UTC.
    BusinessDay:
      type: string
      format: date
      description: |
        The business day on which the payment executed. It is absent from a receipt, from a trial transfer, and
        before protocol version 3 unless the payment has a date.
    Outcome:
      description: Only a payment that has used up its ID has a sequence, an index and a time.
      type: object
      required: [id, status, repeated]
      properties:
        id: {$ref: "#/components/schemas/PaymentID"}
        status: {type: string, enum: [settled, rejected, pending, unknown]}
        reason: {$ref: "#/components/schemas/Reason"}
        creditor_member: {$ref: "#/components/schemas/CreditorMember"}
        sequence: {$ref: "#/components/schemas/Sequence"}
        index: {$ref: "#/components/schemas/Index"}
        time: {$ref: "#/components/schemas/Time"}
        business_day: {$ref: "#/components/schemas/BusinessDay"}
        reservation: {$ref: "#/components/schemas/Reservation"}
        payee_reason: {$ref: "#/components/schemas/PayeeReason"}
        repeated:
          type: boolean
          description: At most one outcome of a payment has false, the first for a call that was waiting when it executed.
    LineError:
      description: The response to a line of a payment stream that has no outcome, or the cause of the stream's early end.
      type: object
      required: [http_status, code, message]
      properties:
        line: {type: integer, description: Counts the lines of the request from 1. It is absent if the stream has ended.}
        id: {$ref: "#/components/schemas/PaymentID"}
        http_status: {type: integer, description: "The status that a single request would get, with this code and message."}
        code: {type: string}
        message: {type: string}
        fence: {type: string, description: The fencing token for the resend.}
    OrderedPayment:
      type: object
      required: [sequence, index, member, id, debtor, creditor, amount, currency, reference, status]
      properties:
        sequence: {$ref: "#/components/schemas/Sequence"}
        index: {$ref: "#/components/schemas/Index"}
        time: {$ref: "#/components/schemas/Time"}
        business_day: {$ref: "#/components/schemas/BusinessDay"}
        member: {type: integer, description: The member that submitted the payment.}
        return_warning:
          type: string
          enum: [unknown_original, return_exceeds_original, unchecked]
          description: In a stream, why the member's own payments do not confirm the original of a return that it has received.
        document:
          type: string
          description: In a stream with format=pacs.008, the payment as pacs.008.001.08 or the return as pacs.004.001.09.
        envelope:
          type: string
          enum: [sealed, unreadable]
          description: "Why the reference and the details are absent: sealed if the payment is another member's, and unreadable if this member lacks its own key or the payer encrypted them wrongly."
        id: {$ref: "#/components/schemas/PaymentID"}
        debtor: {type: string, description: An account ID. It is empty in a funding.}
        creditor: {type: string, description: An account ID. It is empty in a defunding.}
        purpose: {$ref: "#/components/schemas/Purpose"}
        original: {$ref: "#/components/schemas/Original"}
        return_reason: {$ref: "#/components/schemas/ReturnReason"}
        amount: {$ref: "#/components/schemas/Amount"}
        currency: {type: string}
        reference: {type: string}
        date: {$ref: "#/components/schemas/Date"}
        uetr: {$ref: "#/components/schemas/UETR"}
        end_to_end_id: {$ref: "#/components/schemas/SecondaryID"}
        instruction_id: {$ref: "#/components/schemas/SecondaryID"}
        transaction_id: {$ref: "#/components/schemas/SecondaryID"}
        expected_creditor_member: {$ref: "#/components/schemas/ExpectedCreditorMember"}
        expires_at: {$ref: "#/components/schemas/Deadline"}
        debtor_name: {$ref: "#/components/schemas/PartyName"}
        creditor_name: {$ref: "#/components/schemas/PartyName"}
        debtor_address: {$ref: "#/components/schemas/PartyAddress"}
        creditor_address: {$ref: "#/components/schemas/PartyAddress"}
        debtor_bic: {$ref: "#/components/schemas/BIC"}
        creditor_bic: {$ref: "#/components/schemas/BIC"}
        purpose_code: {$ref: "#/components/schemas/PurposeCode"}
        requires_acceptance: {$ref: "#/components/schemas/RequiresAcceptance"}
        status: {type: string, enum: [settled, rejected, unknown, reserved], description: Only the stream of reserved payments has reserved.}
        reason: {$ref: "#/components/schemas/Reason"}
        creditor_member: {$ref: "#/components/schemas/CreditorMember"}
        reservation: {$ref: "#/components/schemas/Reservation"}
        payee_reason: {$ref: "#/components/schemas/PayeeReason"}
    Receipt:
      type: object
      required: [version, cluster, payment, epoch, entry, signatures, epoch_proofs]
      properties:
        version: {type: integer, enum: [2, 3]}
        epoch: {type: integer, description: The epoch whose voters signed.}
        entry: {type: string, description: "The signed bytes that payment describes, in hexadecimal."}
        envelope_key: {type: string, pattern: "^[0-9a-f]{64}$", description: The key that opens the reference and the details of this payment and of no other.}
        epoch_proofs:
          description: The proofs that lead from cluster.toml to epoch, in hexadecimal. In version 3, each is a delta.
          type: array
          items: {type: string}
        cluster: {type: string, description: The fingerprint in cluster.toml.}
        payment: {$ref: "#/components/schemas/OrderedPayment"}
        signatures:
          description: Ed25519 signatures of f+1 replicas, by ascending replica.
          type: array
          items:
            type: object
            required: [replica, signature]
            properties:
              replica: {type: integer}
              signature: {type: string, pattern: "^[0-9a-f]{128}$"}
    CurrentDay:
      type: object
      required: [date, first_sequence, close_time]
      properties:
        date: {type: string, format: date}
        first_sequence: {$ref: "#/components/schemas/Sequence"}
        close_time: {type: string, format: date-time, description: When the day is due to close.}
        protocol_version: {type: integer, description: The protocol version that the cluster has reached.}
    Turnover:
      type: object
      required: [count, amount]
      properties:
        count: {type: integer, format: int64}
        amount: {$ref: "#/components/schemas/Amount"}
    NetPosition:
      description: Settled payments and returns. net is received less sent. Those two are kept for 35 business days.
      type: object
      required: [member, net]
      properties:
        member: {type: integer}
        sent: {$ref: "#/components/schemas/Turnover"}
        received: {$ref: "#/components/schemas/Turnover"}
        net: {$ref: "#/components/schemas/Amount"}
    MemberDay:
      allOf:
        - $ref: "#/components/schemas/NetPosition"
        - type: object
          required: [opening_balance, funded, defunded, reassigned, closing_balance]
          properties:
            opening_balance: {$ref: "#/components/schemas/Amount"}
            funded: {$ref: "#/components/schemas/Turnover"}
            defunded: {$ref: "#/components/schemas/Turnover"}
            reassigned: {$ref: "#/components/schemas/Amount"}
            closing_balance: {$ref: "#/components/schemas/Amount"}
            counterparties:
              type: array
              items: {$ref: "#/components/schemas/NetPosition"}
    DayReport:
      description: The fields that a Receipt has too have the same meaning.
      type: object
      required: [day, data, version, cluster, epoch, entry, signatures, epoch_proofs]
      properties:
        day:
          type: object
          required: [date, first_sequence, last_sequence, close_time, currency, members]
          properties:
            date: {type: string, format: date}
            first_sequence: {$ref: "#/components/schemas/Sequence"}
            last_sequence: {$ref: "#/components/schemas/Sequence"}
            close_time: {type: string, format: date-time, description: The time of the block after last_sequence.}
            currency: {type: string}
            members:
              type: array
              items: {$ref: "#/components/schemas/MemberDay"}
        data: {type: string, description: "The bytes that day describes, in hexadecimal. entry holds their digest."}
        version: {type: integer, enum: [2, 3]}
        cluster: {type: string}
        epoch: {type: integer}
        entry: {type: string}
        signatures: {$ref: "#/components/schemas/Receipt/properties/signatures"}
        epoch_proofs:
          type: array
          items: {type: string}
    AccountStatus:
      description: closed is final, and needs a zero balance.
      type: string
      enum: [open, debits_blocked, credits_blocked, blocked, closed]
    Account:
      type: object
      required: [account, currency, status, sequence, index]
      properties:
        status_sequence: {type: integer, format: int64, description: The value for Viewsync-Status-Sequence. Only a 202 has it.}
        status: {$ref: "#/components/schemas/AccountStatus"}
        account: {$ref: "#/components/schemas/AccountID"}
        balance:
          description: Absent unless the token has the scope read-own.
          allOf: [{$ref: "#/components/schemas/Amount"}]
        reserved:
          description: The part of balance that waits for the decisions of payees. It is absent if there is none.
          allOf: [{$ref: "#/components/schemas/Amount"}]
        currency: {type: string}
        sequence: {$ref: "#/components/schemas/Sequence"}
        index: {$ref: "#/components/schemas/Index"}
    StreamPage:
      type: object
      required: [payments, cursor, is_last]
      properties:
        payments:
          type: array
          items: {$ref: "#/components/schemas/OrderedPayment"}
        cursor: {$ref: "#/components/schemas/Cursor"}
        is_last: {type: boolean, description: No payment that was saved before the call follows.}
    StreamEvent:
      oneOf:
        - $ref: "#/components/schemas/PaymentEvent"
        - $ref: "#/components/schemas/PositionEvent"
        - $ref: "#/components/schemas/ErrorEvent"
      discriminator:
        propertyName: type
        mapping:
          payment: "#/components/schemas/PaymentEvent"
          progress: "#/components/schemas/PositionEvent"
          end: "#/components/schemas/PositionEvent"
          error: "#/components/schemas/ErrorEvent"
    PaymentEvent:
      allOf:
        - $ref: "#/components/schemas/OrderedPayment"
        - type: object
          required: [type, cursor]
          properties:
            type: {type: string, enum: [payment]}
            cursor: {$ref: "#/components/schemas/Cursor"}
    PositionEvent:
      type: object
      description: Every block before next_sequence has been delivered.
      required: [type, next_sequence, cursor]
      properties:
        type: {type: string, enum: [progress, end]}
        next_sequence: {$ref: "#/components/schemas/Sequence"}
        cursor: {$ref: "#/components/schemas/Cursor"}
    ErrorEvent:
      type: object
      description: The stream cannot continue. The connection closes next.
      required: [type, message]
      properties:
        type: {type: string, enum: [error]}
        message: {type: string}
    GatewayStatus:
      type: object
      required: [member, role, reconciled_sequence, unresolved_instructions, claims, disk_loss, problems]
      properties:
        member: {type: integer}
        role: {type: string, enum: [idle, reconciling, paying, standby]}
        reconciled_sequence: {type: integer, format: int64, description: The member's last block when the outbox was last proved complete.}
        claims: {type: integer, description: How often this process took the paying session.}
        unresolved_instructions: {type: integer}
        disk_loss:
          type: object
          description: What the loss of this gateway's disk would cost.
          required: [stops_payments, recovery_seconds, recovery_source, checkpoint_sequence]
          properties:
            stops_payments: {type: boolean, description: No other gateway of the member is known to have a complete outbox.}
            recovery_seconds: {type: integer, description: The estimated time until a gateway with an empty disk pays at its full rate.}
            recovery_source: {type: string, enum: [checkpoint, history]}
            checkpoint_sequence: {type: integer, format: int64, description: "The last block that the checkpoint covers, or 0."}
            offline_sequence: {type: integer, format: int64, description: "A block that the recovery needs and no replica serves, if there is one. The estimate then counts from its return."}
        problems:
          type: array
          items: {$ref: "#/components/schemas/Problem"}
    Problem:
      type: object
      required: [name, severity, cause, since]
      properties:
        name: {type: string}
        severity: {type: string, enum: [critical, warning]}
        cause: {type: string}
        since: {type: string, format: date-time}
    Error:
      type: object
      required: [code, message]
      properties:
        code:
          type: string
          enum:
            - invalid_request
            - invalid_cursor
            - unauthorized
            - insufficient_scope
            - token_limit_exceeded
            - not_authorized
            - not_found
            - unknown_account
            - unknown_route
            - day_not_closed
            - account_closed
            - account_not_empty
            - account_exists
            - account_limit
            - ambiguous_account
            - invalid_iban
            - bank_code_not_owned
            - bank_code_in_use
            - member_removed
            - too_large
            - rate_limited
            - stale_fence
            - status_superseded
            - overloaded
            - unavailable
            - outcome_unknown
        message: {type: string}
