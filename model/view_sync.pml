/*
 * View synchronization at four replicas. Replicas 0 to 2 are correct. The fourth lies: it may show any SUSPECT,
 * claim or status to anyone, and any certificate that it can complete.
 *
 * Before the heal, deadlines expire at will and any message may arrive or not. After it, the liar is silent, no
 * deadline expires, and correct replicas exchange what they hold until nothing changes. They must then share one
 * entered and one installed view. docs/internals/model.md maps the actions to the code.
 *
 * Bound: VIEW_COUNT (at most 7).
 */
#define LIAR 3

/* suspected is the view after the highest that a replica suspects. expired is the same for any expired deadline. */
byte suspected[3], entered[3], installed[3], expired;
/* claims holds the correct replicas that have entered each view, and newViews the views with a NEW-VIEW. */
byte claims[VIEW_COUNT + 1], newViews = 1;
bit isHealed;

#define COUNT_SUSPECTS(v) ((suspected[0] >= v) + (suspected[1] >= v) + (suspected[2] >= v) + (!isHealed))
/* After the heal, a SUSPECT is resent only until its signer has left the view. */
#define IS_RESENT(r, v) (suspected[r] >= v && suspected[r] > entered[r])
#define COUNT_RECEIVED(v) (isHealed -> IS_RESENT(0, v) + IS_RESENT(1, v) + IS_RESENT(2, v) : COUNT_SUSPECTS(v))
#define COUNT_CLAIMS(v) ((claims[v] & 1) + (claims[v] >> 1 & 1) + (claims[v] >> 2) + (!isHealed))
#define IS_HELD(list, v) (list[0] == v || list[1] == v || list[2] == v)
#define HAS_NEW_VIEW(v) ((newViews >> v & 1) != 0)

#if defined(BUG_JOINS_ONE_SUSPECT)
#define JOIN_THRESHOLD 1
#elif defined(BUG_NEVER_JOINS)
#define JOIN_THRESHOLD 5
#else
#define JOIN_THRESHOLD 2
#endif
#ifdef BUG_TIMEOUT_CERTIFICATE_NOT_SERVED
#define SERVES_TIMEOUT_CERTIFICATE(v) false
#else
#define SERVES_TIMEOUT_CERTIFICATE(v) IS_HELD(entered, v)
#endif
#if defined(BUG_VIEW_FROM_ANNOUNCEMENT)
#define RECEIVES_NEW_VIEW(v) (IS_HELD(installed, v) || !isHealed)
#elif defined(BUG_NEW_VIEW_NOT_SERVED)
#define RECEIVES_NEW_VIEW(v) (HAS_NEW_VIEW(v) && !isHealed)
#else
#define RECEIVES_NEW_VIEW(v) (IS_HELD(installed, v) || HAS_NEW_VIEW(v) && !isHealed)
#endif

inline enterView(v) {
  assert(v <= expired); /* the liar alone ends no view */
  entered[_pid] = (v > entered[_pid] -> v : entered[_pid])
}

inline runViewStep(v) {
  if
  :: d_step { v <= VIEW_COUNT && v > suspected[_pid] && v > entered[_pid] && COUNT_RECEIVED(v) >= JOIN_THRESHOLD -> suspected[_pid] = v }
  :: d_step {
      v <= VIEW_COUNT && v > entered[_pid] && (COUNT_RECEIVED(v) >= 3 || SERVES_TIMEOUT_CERTIFICATE(v)) ->
      enterView(v); claims[v] = claims[v] | 1 << _pid
    }
  :: d_step {
      v <= VIEW_COUNT && !HAS_NEW_VIEW(v) && COUNT_CLAIMS(v) >= 3 && (v % 4 == _pid && entered[_pid] == v || v % 4 == LIAR && !isHealed) ->
      newViews = newViews | 1 << v; installed[_pid] = (v % 4 == _pid -> v : installed[_pid])
    }
  :: d_step {
      v <= VIEW_COUNT && v > installed[_pid] && RECEIVES_NEW_VIEW(v) ->
      assert(HAS_NEW_VIEW(v)); /* a view comes only from a certificate */
      enterView(v); installed[_pid] = v
    }
  fi
}

active [3] proctype runReplica() {
end:
  do
  :: d_step {
      !isHealed && entered[_pid] < VIEW_COUNT && suspected[_pid] <= entered[_pid] ->
      suspected[_pid] = entered[_pid] + 1; expired = (suspected[_pid] > expired -> suspected[_pid] : expired)
    }
  :: runViewStep(1) :: runViewStep(2) :: runViewStep(3) :: runViewStep(4) :: runViewStep(5) :: runViewStep(6) :: runViewStep(7)
  od
}

active proctype checkConvergence() {
  isHealed = true;
  timeout;
  assert(entered[0] == entered[1] && entered[1] == entered[2] && installed[0] == installed[1] && installed[1] == installed[2]);
  assert(installed[0] == entered[0] || entered[0] % 4 == LIAR); /* a correct leader has started its view */
  assert(COUNT_SUSPECTS(entered[0] + 1) < 2)                    /* no view that f+1 correct replicas suspect remains */
}
