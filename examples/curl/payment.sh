#!/usr/bin/env bash
# Uses the main endpoints of a member's gateway. Running it again pays nothing twice.
#
#   viewsync local --dir cluster
#   examples/curl/payment.sh cluster/replica-0 http://127.0.0.1:7103
set -euo pipefail

readonly directory=${1:?usage: payment.sh REPLICA_DIRECTORY GATEWAY_URL}
readonly gateway=${2:?usage: payment.sh REPLICA_DIRECTORY GATEWAY_URL}
readonly debtor=ZZ66000000000000000000 # a generated account of member 0

# A retry is always safe, so curl may repeat any request. --location resends a payment whose ID was looked up
# or refused earlier. The header is passed as a file to keep the token out of the process list.
call_gateway() {
  local path=$1
  shift
  curl --silent --show-error --fail-with-body --location --retry 5 --retry-connrefused \
    --header @<(printf 'Authorization: Bearer %s\n' "$(<"$directory/gateway.token")") \
    "$gateway$path" "$@"
}

echo "Open an account:"
call_gateway /v1/accounts --json '{"account": "SAVINGS-1"}'

echo "Pay into it:"
call_gateway /v1/payments --json @- <<JSON
{"id": "curl-1", "debtor": "$debtor", "creditor": "SAVINGS-1", "expected_creditor_member": 0, "amount": "12.50", "reference": "Deposit"}
JSON

echo "Submit a batch, whose second payment lacks funds:"
call_gateway /v1/payment-batches --json @- <<JSON
{"payments": [
  {"id": "curl-2", "debtor": "SAVINGS-1", "creditor": "$debtor", "amount": "10.00"},
  {"id": "curl-3", "debtor": "SAVINGS-1", "creditor": "$debtor", "amount": "10.00"}
]}
JSON

echo "Give up a payment. Had it settled, this would print that outcome:"
call_gateway /v1/payments/curl-4/cancellation --json @- <<JSON
{"id": "curl-4", "debtor": "$debtor", "creditor": "SAVINGS-1", "expected_creditor_member": 0, "amount": "5.00"}
JSON

echo "Look up a payment:"
call_gateway '/v1/payments/curl-1?fence=false'

echo "Get its receipt:"
call_gateway /v1/payments/curl-1/receipt

echo "Read the balance:"
call_gateway /v1/accounts/SAVINGS-1

echo "List the member's incoming payments:"
call_gateway '/v1/stream?incoming=true'

echo "Get today's statement:"
call_gateway /v1/statements/current
