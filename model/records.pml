/*
 * Cancellation and the ordered records of a gateway, for one payment or one account. docs/internals/model.md lists the rules.
 *
 * A violation involves one late copy and one response that fences it, so the model tracks one of each. A proxy may
 * deliver the tracked copy at any time, and any number of times. Other requests are unlimited in number and always have
 * a current token, because a stale request changes nothing. Block sequences are reduced to EARLY and LATE: at most the
 * tracked token, or above it.
 *
 * SCENARIO selects the requests:
 *   PAYMENT  submissions, lookups and cancellations of the payment
 *   BATCH    lookups, and the attempts of one batch whose first row is the payment
 *   STATUS   status changes of the account
 * With HAS_RELEASE, a gateway of v0.4.0 may forward the copy as a standby, and may take the paying session.
 *
 * Bound: LAST_DAY (at most 6). Days count from 0, and the duplicate window is one day.
 */
#define PAYMENT 1
#define BATCH 2
#define STATUS 3

/* Sequences. NONE also stands for the token 0.0. */
#define NONE 0
#define EARLY 1
#define LATE 2
/* Further values of a token: no header, and a token of the current or an earlier term of a released gateway. */
#define ABSENT 3
#define RELEASED_CURRENT 4
#define RELEASED_EARLIER 5

#define WINDOW_DAYS 1
#define UNDATED 7
#define IS_EXPIRED(day, current) (day + WINDOW_DAYS < current)

mtype = { transfer, cancellation, statusChange, secondRow, absenceRecord, datedRecord, permanentRecord, repeatRecord, stale };

typedef Entry { byte value; byte day };

/* The state of the ledger, or the prefix of it that the payer's outbox holds. */
typedef History {
  byte today;
  /* holder.value is the instruction that has used up the ID. The other values are the sequence of the latest such record. */
  Entry holder, absence, refusal;
  byte permanentSequence
};
History ledger, outbox;

byte paymentDate;

/* The paying gateway. Each accepted instruction has a flag that says whether it belongs to a tracked request. */
chan queue = [3] of { mtype, bit };
bit isHeadExecuted, isTermEnded, isPayerReleased;
byte floor;
/* The in-memory fence of a released payer. */
bit hasReleasedFence;

/* The request that has reserved the identifier. verdict is 0 until it has read the outbox. */
mtype request, verdict;
bit isRequestCopy, isRequestPinned;

/* The progress of the tracked 404 or 409. */
#define UNSTARTED 0
#define RECORD_QUEUED 1
#define RECORD_COMMITTED 2
#define QUEUE_READ 3
byte responseStage;

/* nextSequence becomes LATE when the copy is sent, which in a batch is when the client receives the pin. */
byte nextSequence = EARLY, copyToken, pinnedDay;

/* The variables below exist only for the assertions. */
bit isCopyFenced, isCopyHolder, wasPaid, wasCancelled, wasSecondRowPaid;
/* Unless fenceDay is UNDATED, the tracked response fences the copy only for one duplicate window from that day. */
byte fenceDay = UNDATED;

hidden mtype headKind;
hidden byte isHeadTracked, requestToken;

#define IS_PAYING (!isTermEnded && !isPayerReleased)
#define IS_QUEUED(kind) (queue ?? [kind, _])
#define IS_LATER(record) (record > (requestToken == ABSENT -> NONE : requestToken))

#ifdef BUG_IGNORES_PENDING_RECORD
#define HAS_PENDING_RECORD false
#else
#define HAS_PENDING_RECORD (IS_QUEUED(datedRecord) || IS_QUEUED(permanentRecord) || IS_QUEUED(repeatRecord))
#endif
#ifdef BUG_CANCELS_PENDING_PAYMENT
#define HAS_PENDING_HOLDER(isCancellation) (IS_QUEUED(transfer) && !isCancellation || IS_QUEUED(cancellation))
#else
#define HAS_PENDING_HOLDER(isCancellation) (IS_QUEUED(transfer) || IS_QUEUED(cancellation))
#endif
#if defined(BUG_RESPONSE_IGNORES_QUEUE)
#define MAY_STILL_PAY (request == transfer)
#elif defined(BUG_RESPONSE_IGNORES_RESERVATION)
#define MAY_STILL_PAY IS_QUEUED(transfer)
#else
#define MAY_STILL_PAY (request == transfer || IS_QUEUED(transfer))
#endif
#ifdef BUG_RESPONDS_AFTER_TERM
#define IS_QUEUE_VALID true
#else
#define IS_QUEUE_VALID (!isTermEnded)
#endif
#ifdef BUG_RESPONSE_IGNORES_OUTBOX
#define HAS_OUTCOME false
#else
#define HAS_OUTCOME (outbox.holder.value != NONE)
#endif
#ifdef BUG_ACCEPTS_RELEASED_TOKEN
#define IS_RELEASED_FORM false
#else
#define IS_RELEASED_FORM (requestToken >= RELEASED_CURRENT)
#endif
#ifdef BUG_IGNORES_RECORDS
#define HAS_LATER_RECORD false
#else
#define HAS_LATER_RECORD (IS_LATER(outbox.absence.value) || IS_LATER(outbox.refusal.value) || IS_LATER(outbox.permanentSequence))
#endif
#define IS_STALE (HAS_LATER_RECORD || IS_RELEASED_FORM || requestToken < floor)
#if defined(BUG_RETRY_IGNORES_REFUSAL)
#define REPEATS_REFUSAL false
#elif defined(BUG_ABSENCE_HIDES_REFUSAL)
#define REPEATS_REFUSAL (isRequestPinned && (outbox.refusal.value == LATE || outbox.permanentSequence == LATE) && outbox.absence.value != LATE)
#else
#define REPEATS_REFUSAL (isRequestPinned && (outbox.refusal.value == LATE || outbox.permanentSequence == LATE))
#endif
#define IS_FUTURE(current) (paymentDate != UNDATED && paymentDate > current)
#if defined(BUG_SIGNS_FUTURE_DATE)
#define REFUSES_DATE false
#elif defined(BUG_RETRY_IGNORES_DAY)
#define REFUSES_DATE IS_FUTURE(outbox.today)
#else
#define REFUSES_DATE (IS_FUTURE(outbox.today) || isRequestPinned && IS_FUTURE(pinnedDay))
#endif
#ifdef BUG_REFUSAL_EXPIRES_EARLY
#define REFUSAL_RECORD datedRecord
#else
#define REFUSAL_RECORD (paymentDate == UNDATED -> permanentRecord : datedRecord)
#endif
#ifdef BUG_REFUSES_WITHOUT_PIN
#define NEEDS_PIN false
#else
#define NEEDS_PIN (SCENARIO == BATCH && !isRequestPinned)
#endif
#ifdef BUG_CANCELLATION_HAS_DERIVED_ID
#define RELEASE_FINDS_HOLDER (ledger.holder.value == transfer)
#else
#define RELEASE_FINDS_HOLDER (ledger.holder.value != NONE)
#endif

inline setEntry(entry, newValue, newDay) {
  entry.value = newValue;
  entry.day = newDay
}

inline dropIfExpired(expiring) {
  if
  :: IS_EXPIRED(expiring.day, ledger.today) -> setEntry(expiring, NONE, 0)
  :: else
  fi
}

inline closeDay() {
  ledger.today++;
  dropIfExpired(ledger.holder);
  dropIfExpired(ledger.absence);
  dropIfExpired(ledger.refusal);
  /* A dated payment that has left the window may get a 404. */
  isCopyHolder = isCopyHolder && ledger.holder.value != NONE
}

/* The ledger compares no IDs. It refuses only a date outside the window, and does not record that. */
inline executeInstruction(kind, isTracked) {
  if
  :: kind == transfer && !IS_FUTURE(ledger.today) && !IS_EXPIRED(paymentDate, ledger.today) ->
    assert(!wasPaid);
    assert(!wasCancelled);
    assert(!(isTracked && isCopyFenced && !IS_EXPIRED(fenceDay, ledger.today)));
    assert(!wasSecondRowPaid);
    wasPaid = true;
    isCopyHolder = isTracked && !IS_EXPIRED(fenceDay, ledger.today);
    setEntry(ledger.holder, transfer, (paymentDate == UNDATED -> UNDATED : ledger.today))
  :: kind == cancellation && !IS_FUTURE(ledger.today) && !IS_EXPIRED(paymentDate, ledger.today) ->
    assert(!wasPaid);
    wasCancelled = true;
#ifdef BUG_CANCELLATION_EXPIRES_EARLY
    setEntry(ledger.holder, cancellation, ledger.today)
#else
    setEntry(ledger.holder, cancellation, (paymentDate == UNDATED -> UNDATED : ledger.today))
#endif
  :: kind == statusChange ->
    assert(!(isTracked && isCopyFenced && !IS_EXPIRED(fenceDay, ledger.today)));
    isCopyFenced = isCopyFenced || !isTracked && responseStage == RECORD_COMMITTED
  :: kind == secondRow -> wasSecondRowPaid = true
#ifdef BUG_FINDS_FIRST_RECORD
  :: kind == absenceRecord && ledger.absence.value == NONE -> setEntry(ledger.absence, nextSequence, ledger.today)
#else
  :: kind == absenceRecord -> setEntry(ledger.absence, nextSequence, ledger.today)
#endif
  :: kind == repeatRecord -> setEntry(ledger.absence, nextSequence, ledger.today)
  :: kind == datedRecord -> setEntry(ledger.refusal, nextSequence, ledger.today)
  :: kind == permanentRecord -> ledger.permanentSequence = nextSequence
  :: else
  fi
}

inline updateOutbox() {
#ifndef BUG_FLOOR_IGNORES_CUTOFF
  floor = (ledger.today > outbox.today && ledger.today > WINDOW_DAYS -> nextSequence : floor);
#endif
  outbox.today = ledger.today;
  setEntry(outbox.holder, ledger.holder.value, ledger.holder.day);
  setEntry(outbox.absence, ledger.absence.value, ledger.absence.day);
  setEntry(outbox.refusal, ledger.refusal.value, ledger.refusal.day);
  outbox.permanentSequence = ledger.permanentSequence
}

#define CAN_RESERVE(isCancellation) (IS_PAYING && !request && !HAS_PENDING_RECORD && !HAS_PENDING_HOLDER(isCancellation))

inline reserveIdentifier(kind, isCopy) {
  request = kind;
  isRequestCopy = isCopy;
  isRequestPinned = SCENARIO == BATCH && nextSequence == LATE && !isCopy
}

inline releaseIdentifier() {
  request = 0;
  verdict = 0;
  isRequestCopy = false;
  isRequestPinned = false
}

inline judgeRequest() {
  requestToken = (isRequestCopy -> copyToken : LATE);
#ifdef BUG_TRUSTS_RELEASED_STANDBY
  /* A released standby gives a request without a header a token from the time of its arrival. */
  requestToken = (HAS_RELEASE && requestToken == ABSENT -> LATE : requestToken);
#endif
  verdict = (request != cancellation && IS_STALE -> stale : request);
  if
  :: outbox.holder.value != NONE -> releaseIdentifier()
  :: outbox.holder.value == NONE && (REPEATS_REFUSAL || REFUSES_DATE) ->
    /* A refusal that only the pin causes is recorded without a reason, so that no other batch repeats it. */
    verdict = (IS_FUTURE(outbox.today) -> REFUSAL_RECORD : repeatRecord)
  :: else
  fi
}

inline enqueueRecord(kind) {
  if
  :: queue ! kind, false
  :: SCENARIO != BATCH && nextSequence == LATE && responseStage == UNSTARTED && !isCopyFenced && (kind == absenceRecord || !isRequestCopy) ->
    queue ! kind, true;
    responseStage = RECORD_QUEUED;
    fenceDay = (copyToken == ABSENT && (kind == absenceRecord || SCENARIO == STATUS || IS_FUTURE(outbox.today)) -> ledger.today : UNDATED)
#ifdef BUG_REUSES_RECORD
  :: nextSequence == LATE && outbox.permanentSequence != NONE -> responseStage = RECORD_COMMITTED
#endif
  fi
}

inline enqueueSecondRow() {
  if
  :: SCENARIO == BATCH -> queue ! secondRow, false
  :: else
  fi
}

inline acceptRequest() {
  if
  :: verdict == stale
  :: verdict == statusChange ->
    enqueueRecord(datedRecord);
    queue ! statusChange, isRequestCopy
  :: verdict == transfer || verdict == cancellation ->
    queue ! verdict, isRequestCopy;
    enqueueSecondRow()
  :: (verdict == datedRecord || verdict == permanentRecord) && NEEDS_PIN
  :: else ->
    enqueueRecord(verdict);
    enqueueSecondRow()
  fi;
  releaseIdentifier()
}

inline commitHead() {
  queue ? headKind, isHeadTracked;
  isHeadExecuted = false;
  updateOutbox();
  responseStage = (isHeadTracked && headKind != transfer && headKind != statusChange -> RECORD_COMMITTED : responseStage)
}

inline fenceCopy() {
  assert(!isCopyHolder);
  isCopyFenced = true
}

inline sendNegativeResponse() {
  responseStage = UNSTARTED;
  if
  :: !HAS_OUTCOME -> fenceCopy()
  :: else
  fi
}

/* Any prefix of the signed instructions executes before the next claim. The payer learns none of their results. */
inline endTerm() {
  isTermEnded = true;
  if
  :: isHeadExecuted -> queue ? _, _
  :: else
  fi;
  isHeadExecuted = false;
  do
  :: d_step { queue ? headKind, isHeadTracked -> executeInstruction(headKind, isHeadTracked) }
  :: break
  od;
  do
  :: queue ? _, _
  :: empty(queue) -> break
  od;
  releaseIdentifier()
}

/* The next payer may have any outbox or none. It completes the outbox from history before it signs. */
inline beginTerm(isReleased) {
#ifndef BUG_FLOOR_IGNORES_RELEASED_PAYER
  floor = (isPayerReleased -> nextSequence : floor);
#endif
#ifdef BUG_FLOOR_NOT_INHERITED
  floor = (isPayerReleased -> floor : NONE);
#endif
  updateOutbox();
#ifdef BUG_REBUILD_OMITS_RECORDS
  setEntry(outbox.absence, NONE, 0);
#endif
  isPayerReleased = isReleased;
  isTermEnded = false;
  hasReleasedFence = false;
  responseStage = UNSTARTED;
  copyToken = (copyToken == RELEASED_CURRENT -> RELEASED_EARLIER : copyToken)
}

inline sendCopy() {
  nextSequence = LATE;
  pinnedDay = (SCENARIO == BATCH -> outbox.today : 0);
  if
  :: copyToken = EARLY
  :: SCENARIO != BATCH -> copyToken = NONE
  :: SCENARIO != BATCH -> copyToken = ABSENT
  :: isPayerReleased -> copyToken = RELEASED_CURRENT
  fi
}

#define SUBMISSION (SCENARIO == STATUS -> statusChange : transfer)

/* A released payer ignores records, and fences in memory. It promises nothing about a copy without a token. */
inline runReleasedPayer() {
  if
  :: executeInstruction(SUBMISSION, false)
  :: copyToken == RELEASED_CURRENT && !hasReleasedFence -> executeInstruction(SUBMISSION, true)
  :: nextSequence == LATE && copyToken != ABSENT ->
    hasReleasedFence = true;
    fenceCopy()
  fi
}

active proctype runSystem() {
  if
  :: paymentDate = UNDATED
  :: SCENARIO != STATUS -> paymentDate = 0
  :: SCENARIO != STATUS -> paymentDate = 1
  fi;
  do
  :: atomic { nextSequence == EARLY -> sendCopy() }
  :: d_step { ledger.today < LAST_DAY -> closeDay() }
  :: d_step { CAN_RESERVE(false) -> reserveIdentifier(SUBMISSION, false) }
  :: d_step { nextSequence == LATE && CAN_RESERVE(false) -> reserveIdentifier(SUBMISSION, true) }
  :: d_step { SCENARIO == PAYMENT && CAN_RESERVE(true) -> reserveIdentifier(cancellation, false) }
  :: d_step { request && !verdict -> judgeRequest() }
  /* duplicate_id and the refusals of a return depend on other payments, so they may begin and end at any time. */
  :: d_step { SCENARIO != STATUS && request && !verdict && outbox.holder.value == NONE -> verdict = REFUSAL_RECORD }
  :: atomic { verdict && len(queue) < 2 -> acceptRequest() }
  :: atomic { SCENARIO != STATUS && IS_PAYING && len(queue) < 2 -> enqueueRecord(absenceRecord) }
  :: d_step {
      len(queue) > 0 && !isHeadExecuted ->
      queue ? <headKind, isHeadTracked>;
      executeInstruction(headKind, isHeadTracked);
      isHeadExecuted = true
    }
  :: d_step { isHeadExecuted -> commitHead() }
  /* An ordered read tells the payer the day. */
  :: d_step { IS_PAYING && !isHeadExecuted -> updateOutbox() }
  :: d_step { SCENARIO == PAYMENT && responseStage == RECORD_COMMITTED && IS_QUEUE_VALID && !MAY_STILL_PAY -> responseStage = QUEUE_READ }
  :: d_step { responseStage == QUEUE_READ -> sendNegativeResponse() }
  :: atomic { !isTermEnded -> endTerm() }
  :: d_step { isTermEnded -> beginTerm(false) }
  :: d_step { isTermEnded && HAS_RELEASE -> beginTerm(true) }
  :: atomic { isPayerReleased && !isTermEnded && !RELEASE_FINDS_HOLDER -> runReleasedPayer() }
  od
}
