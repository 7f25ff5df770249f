# Following the manual as a new user

A language model did this trial on a development build of v0.5.0. It used only the README, the manual outside `docs/internals`, the OpenAPI
document, `--help` and the sample input files, and read source code only afterwards, to correct what it had found. Each step ran once, with four replicas on loopback.

## What worked

| Task | Result |
|---|---|
| The README's first payment, and the tutorial | Their commands ran as written, and the tutorial's outputs matched |
| A new Python client | It sent 2,520 single and batched payments while two replicas were paused for 5.5 s and its own was killed and restarted. It resent after 2 timeouts and 10 connection errors |
| Its other functions | It streamed 3,000 payments, cancelled one and returned a part of another. Four instant payments were accepted, rejected, left to expire, and sent as pacs.008 and accepted by pacs.002 |
| Reconciliation | The payer's 5,523 settled payments equaled the payee's incoming stream and the debits of the closed day's statement. A receipt and the day report verified |
| Four independent firms | They formed a cluster, and one added TLS, limited tokens and client certificates. Its audit log named the token of each payment, and the refusals |
| Keys | Key commands with `age`, a vote with a governance key, and rotations with and without `--prepare` worked |
| Monitoring | `/readyz` responded, and `promtool` accepted the metrics and the alert rules |
| Recovery | A standby paid after the paying gateway was killed, and a backup was restored without `data/`. The firm then moved to a second site, and the first site could not pay when it returned |
| A participant | It was admitted, got a bank code, received a payment and rotated its keys |

No payment was lost, paid twice or reported wrongly.

## What failed

All of these are corrected.

| Where | Defect |
|---|---|
| Sending | A batch reports a refusal such as `duplicate_id` with HTTP status 200 and `rejected`. The page's rule for that status, to try again under a new ID, could then pay twice |
| Instant payments | The examples set the manual mode at the payer's gateway, so the payment settled at once and nothing was left to decide |
| Clearing | The funding examples got `not_authorized`, because no step appointed the agent |
| Deployment | No step sent `cluster.toml` and the accounts to the firms. They were to check the balances, which the fingerprint command does not print |
| TLS | The page did not say to create `settings.toml` and restart |
| Standby gateway | With the listed files, it could not load a protected key, refused the operator's token, and required no client certificate. Nothing on the page said that a rotation stops it |
| Key rotation | The page said to wait for a handover, whose log line appears only if the command's directory lacks `gateway.key` |
| Second site | Repeating the copy as instructed would overwrite the site's own settings |
| Backup | The page had no command, and the step that saves the epochs was on another page. The restore omitted the link `archive` |
| Messages | A revoked or unknown token was told to send the header that it had sent. A participant was told to give its descriptor to the assembler, who cannot use it |

## Not tried

The trial did not cover systemd and its credentials, the packages, containers, S3, an archive volume, checkpoints, a running Prometheus or Grafana, or separate machines.
