# `Client.Submit` blocked with a retired key

Found by an independent test of the core and its client. A program that started with a retired key waited in `Submit` until its deadline, and never saw `ErrKeyRetired`.

`Submit` checked the key before the client had learned the epoch, and the batcher discarded each error of `OpenSession`. The batcher now checks the key after each such error, and refuses
the waiting calls if it is retired. A first version refused them on any error of `OpenSession`, although the next attempt may succeed with a key that has just arrived. There is no cost.

Test: `TestSubmitFailsOnceTheClientLearnsThatItsKeyIsRetired`.

**Independent check.** The change was read, and the reproduction passes again.
