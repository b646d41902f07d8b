/*
 * The gate over two streams: one unit, its candidate and finding, the close, and a restore.
 * Follows forkhunt.cluster.coordinator.{log,gate,scheduler,results,reducer} and backup.
 *
 * It assumes what storage.pml verifies: a node that loses its disk returns with what its peers hold, and
 * its earlier replies no longer count. Switches work as in storage.pml.
 */

#define UNBOUNDED 7
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define check(property, condition) property = (condition); assert(property)

/* FINDING stands for the records of analysis and confirmation, the last of which ends the candidate. */
mtype = { UNIT, CLOSE, CANDIDATE, COMPLETION, FINDING };
mtype = { IDLE, FIRST_READ, SECOND_READ };

typedef Lengths { byte count[2] };

/* Coordinator 0 issues the unit, and coordinator 1 closes the campaign. Each has a stream. */
#define kind_at(s, index) kinds[4 * (s) + index]
#define dependency_at(s, index) dependencies[4 * (s) + index]
mtype kinds[8];
byte dependencies[8];  /* The length of the other stream that the writer had applied. */
byte record_count[2];
bool has_result[2];

typedef Disk { byte count[2]; bool has_replied };
Disk disks[3];
byte saved[2];  /* The prefix that two nodes hold. */
bool diverges, is_issued, was_unit_saved, is_closing, is_triaged, is_restored;

/* The coordinator that answers queries. */
Lengths applied, target, first_reply;
mtype query = IDLE;
bool is_synchronized, was_closed;
bool has_open_unit, has_completion, has_close, has_candidate, has_finding, has_restore;

/* History, for the properties only. */
bool was_handed_out, was_finding_saved, is_unit_saved_before_close;
bool clean_is_not_stale = true, blocked_is_final = true, clean_covers_close = true;
#ifdef REACH
bool clean_after_unit, clean_before_late_unit, blocked, dependency_awaited, refused_after_restore;
#define mark(flag, condition) flag = (condition); assert(!REACH)
#else
#define mark(flag, condition) skip
#endif

#define median_length(s) max(min(disks[0].count[s], disks[1].count[s]), \
                             min(max(disks[0].count[s], disks[1].count[s]), disks[2].count[s]))
#define is_at(s, index, length, record) (index < length && kind_at(s, index) == record)
#define contains(s, length, record) (is_at(s, 0, length, record) || is_at(s, 1, length, record) || \
                                     is_at(s, 2, length, record) || is_at(s, 3, length, record))
#define dependency_of(s, length) (length == 0 -> 0 : dependency_at(s, length - 1))

byte view;  /* Scratch variables, which are 0 between steps. */
byte index, swapped;
Lengths majority;

/* A writer has applied as little of the other stream as it must, or all that is saved. */
inline choose_view(s) {
    view = max(view, dependency_of(s, record_count[s]));
    if :: view = saved[1 - s] :: skip fi
}

inline append_record(s, record) {
    printf("coordinator %d appends %e, having applied %d of the other stream\n", s, record, view);
    kind_at(s, record_count[s]) = record;
    dependency_at(s, record_count[s]) = view;
    record_count[s]++
}

/* The worker submits to either coordinator or to both. One that has applied the candidate omits it. */
inline record_submission(s) {
    view = (s == 1 && saved[0] > 0);  /* The coordinator reads first, so it has applied the unit. */
    choose_view(s);
#ifdef NO_COMPLETION_LAST
    append_record(s, COMPLETION);
#endif
    if
    :: diverges && !contains(1 - s, view, CANDIDATE) -> append_record(s, CANDIDATE)
    :: else
    fi;
#ifndef NO_COMPLETION_LAST
    append_record(s, COMPLETION);
#endif
    has_result[s] = true;
    view = 0
}

#ifdef NO_SAVE_BEFORE_HAND_OUT
#define is_handed_out is_issued
#else
#define is_handed_out was_unit_saved
#endif

/* A repeated submission and triage are searched separately, which takes far fewer states. */
#ifdef REPEATED_SUBMISSION
#define can_submit(s) (is_handed_out && !has_result[s])
#define can_triage false
#else
#define can_submit(s) (is_handed_out && !has_result[0] && !has_result[1])
#define can_triage (!is_triaged)
#endif

active proctype Writers() {
    if :: diverges = true :: skip fi;
    do
    /* The scheduler's read, which showed an open campaign, can be arbitrarily old. */
    :: d_step { !is_restored && !is_issued -> is_issued = true; append_record(0, UNIT) }
    /* The close is the first record of stream 1, which keeps the number of logs small. */
    :: atomic { !is_restored && !is_closing -> is_closing = true; choose_view(1); append_record(1, CLOSE); view = 0 }
    :: atomic { !is_restored && can_submit(0) -> record_submission(0) }
    :: atomic { !is_restored && is_closing && can_submit(1) -> record_submission(1) }
    :: d_step {
        !is_restored && is_closing && can_triage &&
        (contains(0, saved[0], CANDIDATE) || contains(1, saved[1], CANDIDATE)) ->
        is_triaged = true; view = saved[0]; append_record(1, FINDING); view = 0
    }
    od
}

#define has_first_reply (disks[0].has_replied || disks[1].has_replied || disks[2].has_replied)
#define sort_key(node) (64 * disks[node].has_replied + 8 * disks[node].count[0] + disks[node].count[1])
#define swap_values(a, b) swapped = a; a = b; b = swapped; swapped = 0

inline order_nodes(low, high) {
    if
    :: sort_key(low) > sort_key(high) ->
        swap_values(disks[low].count[0], disks[high].count[0]);
        swap_values(disks[low].count[1], disks[high].count[1]);
        swap_values(disks[low].has_replied, disks[high].has_replied)
    :: else
    fi
}

/* Nodes are symmetric here, so sorting merges up to six states. Node numbers in a trace are ranks. */
inline sort_nodes() {
    order_nodes(0, 1); order_nodes(1, 2); order_nodes(0, 1); skip
}

inline discard_reply() {
    disks[0].has_replied = false; disks[1].has_replied = false; disks[2].has_replied = false;
    first_reply.count[0] = 0; first_reply.count[1] = 0;
    sort_nodes()
}

inline update_history() {
    saved[0] = median_length(0); saved[1] = median_length(1);
    was_unit_saved = was_unit_saved || saved[0] > 0;
    is_unit_saved_before_close = is_unit_saved_before_close || saved[0] > 0 && !contains(1, saved[1], CLOSE)
}

/* Stands for writes, write-backs and repair, which can all stop after any record. */
inline store_record(node, s) {
    !is_restored && disks[node].count[s] < record_count[s] ->
    printf("node %d stores %e of stream %d\n", node, kind_at(s, disks[node].count[s]), s);
    disks[node].count[s]++;
    update_history();
    sort_nodes()
}

inline replace_disk(node, a, b) {
    printf("node %d loses its disk and catches up\n", node);
    disks[node].count[0] = max(disks[a].count[0], disks[b].count[0]);
    disks[node].count[1] = max(disks[a].count[1], disks[b].count[1]);
    update_history();
    if :: disks[node].has_replied -> discard_reply() :: else -> sort_nodes() fi
}

inline end_query() {
    query = IDLE; target.count[0] = 0; target.count[1] = 0;
    is_synchronized = false; was_closed = false; was_handed_out = false; was_finding_saved = false
}

/* The backup is any prefix that a coordinator could have applied. One node may keep its disk. */
inline restore_backup() {
    majority.count[0] = saved[0]; majority.count[1] = saved[1];
    do
    :: majority.count[0] > 0 -> majority.count[0]--
    :: majority.count[1] > 0 -> majority.count[1]--
    :: dependency_of(0, majority.count[0]) <= majority.count[1] &&
       dependency_of(1, majority.count[1]) <= majority.count[0] -> break
    od;
    if :: index = 0 :: index = 1 :: index = 2 fi;
    if
    :: disks[2].count[0] = disks[index].count[0]; disks[2].count[1] = disks[index].count[1]
    :: disks[2].count[0] = 0; disks[2].count[1] = 0
    fi;
    d_step {
        printf("restore of lengths %d %d; one node keeps %d %d\n",
               majority.count[0], majority.count[1], disks[2].count[0], disks[2].count[1]);
        for (index : 0 .. 1) {
            disks[2].count[index] = max(disks[2].count[index], majority.count[index]);
            disks[0].count[index] = disks[2].count[index]; disks[1].count[index] = disks[2].count[index];
            majority.count[index] = 0; applied.count[index] = 0
        };
        index = 0;
        saved[0] = disks[2].count[0]; saved[1] = disks[2].count[1];
        is_restored = true;
        /* All coordinators restart. */
        discard_reply(); end_query();
        has_open_unit = false; has_completion = false; has_close = false; has_candidate = false; has_finding = false;
        mark(refused_after_restore, dependency_of(0, saved[0]) > saved[1] || dependency_of(1, saved[1]) > saved[0])
    }
}

active proctype Storage() {
    do
    :: d_step { store_record(0, 0) }
    :: d_step { store_record(0, 1) }
    :: d_step { store_record(1, 0) }
    :: d_step { store_record(1, 1) }
    :: d_step { store_record(2, 0) }
    :: d_step { store_record(2, 1) }
    :: d_step { replace_disk(0, 1, 2) }
    :: d_step { replace_disk(1, 0, 2) }
    :: d_step { replace_disk(2, 0, 1) }
#ifdef RESTORE
    :: atomic { !is_restored && query == IDLE && !has_first_reply -> restore_backup() }
#endif
    od
}

#ifdef NO_DEPENDENCIES
#define can_apply(s) (applied.count[s] < majority.count[s])
#else
#define can_apply(s) (applied.count[s] < majority.count[s] && dependency_at(s, applied.count[s]) <= applied.count[1 - s])
#endif

inline apply_record(s) {
    if
    :: kind_at(s, applied.count[s]) == UNIT -> has_open_unit = true
    :: kind_at(s, applied.count[s]) == CLOSE -> has_close = true
    :: kind_at(s, applied.count[s]) == CANDIDATE -> has_candidate = true
    :: kind_at(s, applied.count[s]) == COMPLETION -> has_open_unit = false; has_completion = true
    :: kind_at(s, applied.count[s]) == FINDING -> has_finding = true
    fi;
    applied.count[s]++
}

#define covers_target(lengths) (lengths.count[0] >= target.count[0] && lengths.count[1] >= target.count[1])

/* One iteration of _run_round. Rounds also run between queries, and between a read and its verdict. */
inline exchange_entries(node) {
    !disks[node].has_replied ->
    printf("node %d replies: lengths %d %d\n", node, disks[node].count[0], disks[node].count[1]);
    if
    :: !has_first_reply ->
        first_reply.count[0] = disks[node].count[0]; first_reply.count[1] = disks[node].count[1];
        disks[node].has_replied = true;
        sort_nodes()
    :: else ->
        for (index : 0 .. 1) {
            target.count[index] = min(target.count[index], max(first_reply.count[index], disks[node].count[index]));
            majority.count[index] = min(first_reply.count[index], disks[node].count[index])
        };
        do
        :: can_apply(0) -> apply_record(0)
        :: can_apply(1) -> apply_record(1)
        :: else -> break
        od;
        /* The reader cannot tell lengths below `applied` apart, so raising them merges equivalent states. */
        for (index : 0 .. 1) {
            disks[0].count[index] = max(disks[0].count[index], applied.count[index]);
            disks[1].count[index] = max(disks[1].count[index], applied.count[index]);
            disks[2].count[index] = max(disks[2].count[index], applied.count[index]);
            target.count[index] = (target.count[index] <= applied.count[index] -> 0 : target.count[index])
        };
        mark(dependency_awaited, applied.count[0] < majority.count[0] || applied.count[1] < majority.count[1]);
#ifndef NO_RESTORE_RECORD
        has_restore = is_restored;  /* storage.pml verifies that every read returns this record. */
#endif
        if
#ifdef NO_REFUSAL
        :: query != IDLE && covers_target(majority) ->
#else
        :: query != IDLE && covers_target(applied) ->
#endif
            is_synchronized = true; target.count[0] = 0; target.count[1] = 0
        :: else
        fi;
        index = 0; majority.count[0] = 0; majority.count[1] = 0;
        discard_reply()
    fi
}

inline begin_read(kind) {
    query = kind; is_synchronized = false; target.count[0] = UNBOUNDED; target.count[1] = UNBOUNDED;
#ifndef NO_NEW_ROUND
    discard_reply()
#endif
}

#ifdef NO_UNITS_AFTER_CLOSE
#define is_clean (has_close && !has_candidate && !has_finding && !has_restore)
#else
#define is_clean (has_close && !has_open_unit && !has_candidate && !has_finding && !has_restore)
#endif
#ifdef NO_SECOND_READ
#define needs_second_read false
#else
#define needs_second_read (query == FIRST_READ && is_clean && !was_closed)
#endif

inline answer_query() {
    printf("the gate answers: clean %d, blocked %d\n", is_clean, has_finding);
    check(clean_is_not_stale, !(is_clean && was_handed_out) || has_completion && !diverges);
    check(blocked_is_final, has_finding || !was_finding_saved);
#ifndef PROMISES_ONLY
    /* Stronger than the promise: it also covers units that are saved while the query runs. */
    check(clean_covers_close, !(is_clean && is_unit_saved_before_close) || has_completion);
#endif
    mark(clean_after_unit, is_clean && has_completion);
    mark(clean_before_late_unit, is_clean && is_handed_out && !has_completion);
    mark(blocked, has_finding);
    end_query()
}

active proctype Gate() {
    do
    :: d_step { exchange_entries(0) }
    :: d_step { exchange_entries(1) }
    :: d_step { exchange_entries(2) }
    :: d_step {
        query == IDLE ->
        printf("a query arrives\n");
        was_handed_out = is_handed_out;
        was_finding_saved = contains(1, saved[1], FINDING);
        was_closed = has_close;
        begin_read(FIRST_READ);
#ifdef NO_READ
        is_synchronized = true
#endif
    }
    :: d_step { is_synchronized && needs_second_read -> begin_read(SECOND_READ) }
    :: d_step { is_synchronized && !needs_second_read -> answer_query() }
    od
}
