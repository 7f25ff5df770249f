# H3981: the search for a participant's last link abandoned its downloads

- **Found by** an independent check of the fix of H3209, which caused it.
- **Symptom.** A participant on 1.5 Mbit/s asked for a day with three blocks of 1,000 payments, while later archive files were offline. In two of two runs, six or seven attempts got 503 and moved 11 to 12 MB,
  and its own payments took 7 to 10 s or got 504. Before that fix the statement failed too, but the link stayed idle. On 2 Mbit/s, where a block takes under 2 s, the second attempt succeeded.
- **Cause.** A step of the search ends after 2 s, and the next one asked for the same block again. A replica cannot be told to stop sending, so the copies filled the link.
- **Fix.** A step is a shared fetch like any other page. Its download outlasts the timeout and adds its result to the cache, and the next step waits for it.
- **Result.** In two runs on 1.5 Mbit/s, the second and the third attempt succeeded, after 3.5 and 4.4 MB. On 1 Mbit/s the statement still fails, as it can with all files online: see H3982.
- **Test.** `TestSearchKeepsADownloadThatOutlastsItsStep`.
- **Cost.** None was measured.
- **Independent check.** A reading found no wait without an end. In one more run on 1.5 Mbit/s, the second attempt had all 3,000 entries after 3.5 MB, and own payments took at most 3.3 s.
