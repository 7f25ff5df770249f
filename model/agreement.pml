/*
 * Agreement through view changes, one lost disk and one epoch change, at four replicas.
 *
 * Replicas 0 to 2 are correct. The fourth lies: it is taken to have signed every statement, so two correct
 * signatures make a quorum. Any block may be proposed, as if every leader lied, and any view may be left at any
 * time. Signed statements are kept in sets for ever, which covers delay, loss, duplication and replay.
 * docs/internals/model.md maps the actions to the code.
 *
 * Bounds: VIEW_COUNT, BLOCK_COUNT (at most 7), DISK_LOSS (0 or 1), EPOCH_COUNT (1 or 2).
 */
#define NONE 15
#define GENESIS 0
#define LOST_REPLICA 0

typedef Block {
  unsigned view : 2; unsigned sequence : 3; unsigned parent : 3; unsigned epoch : 1;
  unsigned closing : 3;     /* the last block of the epoch, if it is this one or an ancestor */
  unsigned recovery : 3;    /* the block, this one or an ancestor, that ordered the nonce of LOST_REPLICA */
  unsigned prepares : 3; unsigned commits : 3; /* sets of correct replicas */
  byte ancestors;           /* a set of blocks, this one included */
}
typedef Replica {
  unsigned epoch : 1; unsigned entered : 2; unsigned base : 3; unsigned highest : 3;
  unsigned lastPrepared : 4; /* or the anchor; NONE until the entered view is installed */
  unsigned isLost : 1;
}

Block blocks[BLOCK_COUNT + 1];
Replica replicas[3];
byte claims[EPOCH_COUNT * VIEW_COUNT * 3]; /* sets of claimed blocks */
byte blockCount, executed;
bit wasDiskLost;

#define SELF replicas[_pid]
#define CLAIMS(v, signer) claims[(SELF.epoch * VIEW_COUNT + v - 1) * 3 + signer]
#define HAS(set, element) (((set) >> (element) & 1) != 0)
#define IS_QUORUM(set) (((set) & ((set) - 1)) != 0)
#define IS_CURRENT(b) (b != GENESIS && blocks[b].epoch == SELF.epoch)
#define IS_CERTIFIED(b) (IS_CURRENT(b) && IS_QUORUM(blocks[b].prepares))
#define IS_COMMITTED(b) (IS_CURRENT(b) && IS_QUORUM(blocks[b].commits))
#ifdef BUG_RANK_IGNORES_VIEW
#define RANK(b) (IS_CURRENT(b) -> blocks[b].sequence : 0)
#else
#define RANK(b) (IS_CURRENT(b) -> 8 * blocks[b].view + blocks[b].sequence : 0)
#endif
#ifdef BUG_FORGOTTEN_CLAIM_COUNTS
#define IS_VOID(signer, claimed, anchor) false
#else
#define IS_VOID(signer, claimed, anchor) (signer == LOST_REPLICA && blocks[anchor].recovery && !blocks[claimed].recovery)
#endif
#ifdef BUG_VOTES_WITH_LOST_DISK
#define MAY_VOTE true
#else
#define MAY_VOTE (!SELF.isLost)
#endif
#ifdef BUG_COMMITS_AFTER_LEAVING
#define MAY_COMMIT(b) MAY_VOTE
#else
#define MAY_COMMIT(b) (MAY_VOTE && SELF.lastPrepared != NONE && blocks[b].view == SELF.entered)
#endif
#ifdef BUG_EPOCH_FROM_PREPARE_CERTIFICATE
#define PROVES_EPOCH(b) IS_CERTIFIED(b)
#else
#define PROVES_EPOCH(b) IS_COMMITTED(b)
#endif
#ifdef BUG_EXECUTES_DESCENDANTS
#define LAST_EXECUTED(b) b
#else
#define LAST_EXECUTED(b) (blocks[b].closing != GENESIS -> blocks[b].closing : b)
#endif
#ifdef BUG_RECOVERS_ON_ABANDONED_BLOCK
#define COVERS_RECOVERY(b) blocks[b].recovery
#else
#define COVERS_RECOVERY(b) (blocks[b].recovery && RANK(b) >= RANK(blocks[executed].recovery))
#endif
#define MAY_EXTEND(b) (MAY_VOTE && SELF.lastPrepared != NONE && (b == SELF.lastPrepared || \
  IS_COMMITTED(b) && blocks[b].sequence >= blocks[SELF.lastPrepared].sequence && blocks[b].view <= SELF.entered))

/* Replicas that cannot lose their disks are interchangeable, so they take their first steps in order. */
#define IS_NEXT_TO_START (_pid == 2 || DISK_LOSS && _pid == LOST_REPLICA || replicas[_pid + 1].entered + replicas[_pid + 1].epoch > 0)

hidden byte signer, claimed, signers, child;

/* A third signature changes nothing, so every quorum is stored alike. */
inline addSignature(set) {
  set = set | 1 << _pid;
  set = (IS_QUORUM(set) -> 7 : set)
}

inline leaveView(v) {
  v > SELF.entered && IS_NEXT_TO_START ->
  SELF.entered = v; SELF.lastPrepared = NONE;
  CLAIMS(v, _pid) = CLAIMS(v, _pid) | (MAY_VOTE -> 1 << SELF.highest : 0)
}

inline resendClaim() {
  MAY_VOTE && SELF.entered > 0 && SELF.lastPrepared == NONE ->
  CLAIMS(SELF.entered, _pid) = CLAIMS(SELF.entered, _pid) | 1 << SELF.highest
}

inline installView(v, anchor) {
  IS_NEXT_TO_START && (v > SELF.entered || v == SELF.entered && SELF.lastPrepared == NONE) &&
    (anchor == SELF.base || IS_CERTIFIED(anchor) && blocks[anchor].view < v) ->
  signers = 0;
  for (signer : 0 .. 2) {
    for (claimed : 0 .. blockCount) {
      signers = signers | (HAS(CLAIMS(v, signer), claimed) && RANK(claimed) <= RANK(anchor) && !IS_VOID(signer, claimed, anchor) -> 1 << signer : 0)
    }
  }
  if
  :: IS_QUORUM(signers) ->
    SELF.entered = v; SELF.lastPrepared = anchor;
    SELF.highest = (RANK(anchor) > RANK(SELF.highest) -> anchor : SELF.highest)
  :: else
  fi
}

/* A block exists from its first correct PREPARE. A descendant of the last block of an epoch is empty. */
inline prepareNewBlock(b, addsRecovery, hasChange) {
  blockCount < BLOCK_COUNT && MAY_EXTEND(b) && (!addsRecovery || wasDiskLost && !blocks[b].recovery) &&
    (!hasChange || SELF.epoch + 1 < EPOCH_COUNT) && (!addsRecovery && !hasChange || !IS_CURRENT(b) || blocks[b].closing == GENESIS) ->
  blockCount++; child = blockCount;
  blocks[child].view = SELF.entered; blocks[child].sequence = blocks[b].sequence + 1;
  blocks[child].parent = b; blocks[child].epoch = SELF.epoch;
  blocks[child].closing = (hasChange -> child : (IS_CURRENT(b) -> blocks[b].closing : GENESIS));
  blocks[child].recovery = (addsRecovery -> child : blocks[b].recovery);
  blocks[child].ancestors = blocks[b].ancestors | 1 << child | 1 << GENESIS;
  blocks[child].prepares = 1 << _pid; SELF.lastPrepared = child
}

inline prepareBlock(b) {
  IS_CURRENT(b) && blocks[b].view == SELF.entered ->
  child = blocks[b].parent;
  if
  :: MAY_EXTEND(child) -> addSignature(blocks[b].prepares); SELF.lastPrepared = b
  :: else
  fi
}

/* A higher claim never helps the liar, so a replica adopts a certificate only when a rule requires it. */
inline voteToCommit(b) {
  IS_CERTIFIED(b) && RANK(b) >= RANK(SELF.highest) && MAY_COMMIT(b) && !IS_COMMITTED(b) ->
  SELF.highest = b;
  addSignature(blocks[b].commits);
  child = LAST_EXECUTED(b);
  if
  :: IS_COMMITTED(b) && !HAS(blocks[executed].ancestors, child) ->
    assert(HAS(blocks[child].ancestors, executed)); /* agreement */
    executed = child
  :: else
  fi
}

inline adoptEpoch(b) {
  PROVES_EPOCH(b) && blocks[b].closing != GENESIS ->
  SELF.epoch = 1; SELF.base = blocks[b].closing; SELF.highest = SELF.base; SELF.entered = 0; SELF.lastPrepared = NONE
}

inline loseDisk() {
  DISK_LOSS && _pid == LOST_REPLICA && !wasDiskLost ->
  wasDiskLost = true; SELF.isLost = true;
  SELF.epoch = 0; SELF.base = GENESIS; SELF.highest = GENESIS; SELF.entered = 0; SELF.lastPrepared = NONE
}

inline completeRecovery(b) {
  SELF.isLost && blocks[executed].recovery && COVERS_RECOVERY(b) &&
    (b == SELF.highest || IS_CERTIFIED(b) && RANK(b) > RANK(SELF.highest)) ->
  SELF.isLost = false; SELF.highest = b
}

active [3] proctype runReplica() {
  byte block, selectedView;
  SELF.lastPrepared = NONE;
  do
  :: atomic {
      select(block : 0 .. blockCount);
      if
      :: select(selectedView : 1 .. VIEW_COUNT);
        if
        :: d_step { leaveView(selectedView) }
        :: d_step { installView(selectedView, block) }
        :: true
        fi
      :: d_step { resendClaim() }
      :: d_step { prepareNewBlock(block, false, false) }
      :: d_step { prepareNewBlock(block, true, false) }
      :: d_step { prepareNewBlock(block, false, true) }
      :: d_step { prepareNewBlock(block, true, true) }
      :: d_step { prepareBlock(block) }
      :: d_step { voteToCommit(block) }
      :: d_step { adoptEpoch(block) }
      :: d_step { loseDisk() }
      :: d_step { completeRecovery(block) }
      fi;
      block = 0; selectedView = 0
    }
  od
}
