# Funding once across settlement agents

## Problem

IDs are unique per member, and the member's outbox enforces that. After a vote named another agent, the same instruction
from the outside settlement system, sent through the new agent, created the money again.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The new agent's gateway reads its predecessors' payments | An agent is also an ordinary member, with up to a billion payments a day |
| Results link the blocks that moved liquidity, and the gateway follows the links | Undated IDs never expire, so a new agent could not fund while any old archive is offline. A vote between the check and the execution needs another fence |
| The ledger holds every ID | One agent could exhaust every replica's memory |
| The same with a cap | An agent that uses no dates would be stopped for good, even if it is never replaced |
| The ledger holds the latest 16,384, and the dates of those that it evicted | Chosen |

A record has 76 bytes, so the state grows by at most 1.2 MB. It includes the position and the time, so a repeat is answered
without history. An agent's own outbox still covers its own IDs, so eviction restricts only its successors: they may use
no date that an evicted record had, and must use one if an undated record was evicted. A successor that gives an evicted
ID a later date makes a new transfer, as any member does after the duplicate window.
