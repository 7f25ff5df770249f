# H3982: copies of consecutive large pages fill a participant's thin link

- **Found by** an independent check of the fix of H3209. It is a remainder of R3301, and older than that fix.
- **Symptom.** A participant on 1 Mbit/s asked for a day with three blocks of 1,000 payments, about 420 KB each, which three more such blocks followed. All files were online.
  On ad509575, ten attempts got 503 and moved 17 MB, and its own payments got 504 from the fifth on. On 1c6073a5, the seventh attempt succeeded after 10 MB. On 2 Mbit/s, the second succeeded on both.
- **Cause.** A page that takes over 2 s is requested again, and no replica can be told to stop. The surplus copy slows the next page, which is then requested three or four times.
- **Open.** No fix was tried. A longer delay before a hedge also lets a faulty replica delay every large page, and a cancellation needs a new wire version.
- **Test.** `TestCopiesOfConsecutiveSlowPagesDoNotAccumulate` is expected to fail: six pages take about 19 copies.
