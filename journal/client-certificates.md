# Client certificates

## Problem

A bearer token works for whoever has copied it. Banks expect mutual TLS on a payment interface.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where a missing certificate is refused | In the handshake, or with the token | With the token. A standby has no certificate from the firm's authority; it proves that it holds the gateway key with a code on each request. Exempting it by its TLS server name would exempt anyone who sends that name. A 401 also names the cause, whereas a client retries a TLS alert |
| What a token is bound to | The certificate's hash, its subject, or its public key | The public key. The hash changes with every renewal. A subject may be empty, and anyone who can get the authority to sign that name would pass. The price is a new token for a new key |
| A token with a binding at a gateway without `client_ca` | Ignore the binding, or refuse | Refuse, so that one misconfigured standby is no way around it |
| Revocation lists | Read them, or not | Not. Revoking the token takes a second, and reaches the other gateways |

## What the handshake does not cover

- Single payments of many connections are authorized once for each group, and a group used to be keyed by its headers alone. A stolen
  secret could then have joined the group of its owner. The key now includes a hash of the verified chain.
- A connection can outlast its certificate, so each request and each stream checks the chain's earliest expiry.
- Session tickets are off with `client_ca`, so that every connection is verified against the current file.
