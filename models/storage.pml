/*
 * Three storage nodes and one record: catch-up, incarnations, crash vectors, majorities and write-back.
 * Follows forkhunt.cluster.storage.node, coordinator.quorum and coordinator.log.
 *
 * A build is acknowledged and pulled by the same rules, so the record stands for one too. A starting node
 * verifies its disk first, which makes a corrupt copy an absent one: DISK_LOSS covers corruption.
 *
 * -DNO_<RULE> removes a rule. -DREACH=<flag> fails once that flag is set. To print a counterexample:
 *   spin -DNO_FSYNC -run -bfs storage.pml && spin -DNO_FSYNC -t storage.pml
 */

#ifndef MAX_FAULTS
#define MAX_FAULTS 2
#endif

#ifdef SCRIPTED_FAULTS
/*
 * More than three arbitrary faults are too many for a test. These 4 or 6 try to make both peers forget an
 * incarnation of node 0, which then loses its disk. A script of 4 skips stages 1 and 2.
 */
#define stage (fault_count == 0 -> 0 : fault_count + 6 - SCRIPTED_FAULTS)
#define is_allowed(kind, node) ( \
    stage == 0 && kind == KILL && node == 0 || \
    stage <= 2 && stage > 0 && kind == KILL_BEFORE_FSYNC && node == stage && \
        phase[0] == PULL_FIRST && !is_served[0] || \
    stage <= 4 && kind == POWER_LOSS && node > 0 && node == stage - 2 && \
        first_node == 0 && phase[0] == READY && phase[node] == (SCRIPTED_FAULTS == 6 -> ASK_FIRST : READY) || \
    stage == 5 && kind == DISK_LOSS && node == 0 && phase[1] == ASK_FIRST && phase[2] == ASK_FIRST)
#else
#define is_allowed(kind, node) (fault_count < MAX_FAULTS)
#endif

#define NONE 3
#define max(a, b) ((a) > (b) -> (a) : (b))
#define first_peer(node) (node == 0 -> 1 : 0)
#define second_peer(node) (node == 2 -> 1 : 2)
/* Spin prints the asserted expression, so each property is a named variable. */
#define check(property, condition) property = (condition); assert(property)

mtype = { KILL, KILL_BEFORE_FSYNC, POWER_LOSS, DISK_LOSS };
/* ASK is choose_incarnation, and PULL is pull_from_peers. */
mtype = { ASK_FIRST, ASK_SECOND, PULL_FIRST, PULL_SECOND, READY };

typedef Content { bit has_record; byte vector[3] };

Content visible[3];  /* What a node reads, including the page cache. */
Content durable[3];  /* What survives a power loss. */
mtype phase[3];
byte incarnation[3];
Content pull[3];     /* A node's pull request or, once it is served, the reply. Both can be delayed. */
bool is_served[3];
byte unrepaired_node = NONE;
byte fault_count;

/* The first reply of an exchange, which the coordinator can hold for any time. */
byte first_node = NONE, first_incarnation;
bit first_has_record;
bool was_saved_before_read;
bool is_saved;       /* The record was acknowledged or shown. */

bool saved_record_survives = true, list_only_grows = true, catch_up_terminates = true;
bool restore_record_is_read = true;
#ifdef REACH
bool reply_superseded, write_back_needed, shown_after_two_disk_losses, all_ready_after_two_restarts;
bool has_two_starting_nodes;
byte disk_loss_count;
#define mark(flag, condition) flag = (condition); assert(!REACH)
#else
#define mark(flag, condition) skip
#endif

#define all_ready (phase[0] == READY && phase[1] == READY && phase[2] == READY)
#define exceeds_vector(a, b) (a.vector[0] > b.vector[0] || a.vector[1] > b.vector[1] || a.vector[2] > b.vector[2])
#define pair_misses_record(a, b) \
    (phase[a] == READY && phase[b] == READY && !visible[a].has_record && !visible[b].has_record)

inline set_content(content, record, v0, v1, v2) {
    content.has_record = record; content.vector[0] = v0; content.vector[1] = v1; content.vector[2] = v2
}

inline copy_content(to, from) {
    set_content(to, from.has_record, from.vector[0], from.vector[1], from.vector[2])
}

inline merge_vector(into, other) {
    into.vector[0] = max(into.vector[0], other.vector[0]);
    into.vector[1] = max(into.vector[1], other.vector[1]);
    into.vector[2] = max(into.vector[2], other.vector[2])
}

/* An fsync flushes the whole write-ahead log. */
inline commit_writes(writer) {
#ifdef NO_FSYNC
    skip
#else
    copy_content(durable[writer], visible[writer])
#endif
}

/* LogStore commits only what changes, so a repeated write calls no fsync. */
inline store_vector(receiver, source) {
    if
    :: exceeds_vector(source, visible[receiver]) ->
        merge_vector(visible[receiver], source);
#ifndef NO_VECTOR_FSYNC
        commit_writes(receiver)
#endif
    :: else
    fi
}

inline store_record(receiver, is_sent) {
    if
    :: is_sent && !visible[receiver].has_record -> visible[receiver].has_record = 1; commit_writes(receiver)
    :: else
    fi
}

inline enter_phase(puller, next_phase) {
    phase[puller] = next_phase;
    is_served[puller] = false;
    if
    :: next_phase == READY ->
        set_content(pull[puller], 0, 0, 0, 0);
        incarnation[puller] = 0;
        unrepaired_node = (unrepaired_node == puller -> NONE : unrepaired_node)
    :: else -> copy_content(pull[puller], visible[puller]); pull[puller].has_record = 0
    fi
}

inline start_node(starter) {
#ifdef REACH
    has_two_starting_nodes = has_two_starting_nodes || phase[first_peer(starter)] == ASK_FIRST;
#endif
    incarnation[starter] = 0;
#ifndef NO_STARTUP_FSYNC
    commit_writes(starter);
#endif
#ifdef NO_CATCH_UP
    enter_phase(starter, READY)
#else
    enter_phase(starter, ASK_FIRST)
#endif
}

inline cut_power(victim) {
    copy_content(visible[victim], durable[victim]);
    start_node(victim)
}

inline receive_pull_reply(node) {
#ifdef NO_INCARNATION_FROM_PEERS
    pull[node].vector[node] = 0;
#endif
    store_vector(node, pull[node]);
    store_record(node, pull[node].has_record);
    if
    :: phase[node] == ASK_FIRST -> enter_phase(node, ASK_SECOND)
    :: phase[node] == ASK_SECOND ->
        visible[node].vector[node]++;
        incarnation[node] = visible[node].vector[node];
        commit_writes(node);
        /* Each repetition of catch-up takes a new incarnation, so this bound excludes a livelock. */
        check(catch_up_terminates, incarnation[node] <= 1 + 2 * fault_count);
        enter_phase(node, PULL_FIRST)
#ifdef NO_SECOND_PEER
    :: phase[node] == PULL_FIRST -> enter_phase(node, READY)
#else
    :: phase[node] == PULL_FIRST -> enter_phase(node, PULL_SECOND)
#endif
    :: phase[node] == PULL_SECOND ->
        if
        :: incarnation[node] == visible[node].vector[node] -> enter_phase(node, READY)
        :: else -> incarnation[node] = 0; enter_phase(node, ASK_FIRST)
        fi
    fi;
    mark(all_ready_after_two_restarts, all_ready && has_two_starting_nodes)
}

#define pulled_peer(node) \
    (phase[node] == ASK_FIRST || phase[node] == PULL_FIRST -> first_peer(node) : second_peer(node))
#ifdef NO_PULL_DURING_CATCH_UP
#define serves_pulls(node) (phase[node] == READY)
#else
#define serves_pulls(node) true
#endif
#ifdef NO_READY_CHECK
#define serves_coordinators(node) true
#else
#define serves_coordinators(node) (phase[node] == READY)
#endif

inline serve_pull(node) {
    peer = pulled_peer(node);
    printf("node %d serves %e of node %d\n", peer, phase[node], node);
#if defined(FULL_DISK)
    /* One peer may hold the announced incarnation only in memory. A power loss stands for its restart. */
    if
    :: peer == FULL_DISK -> merge_vector(visible[peer], pull[node])
    :: else -> store_vector(peer, pull[node])
    fi;
#elif !defined(NO_INCARNATION_ANNOUNCEMENT)
    store_vector(peer, pull[node]);
#endif
    copy_content(pull[node], visible[peer]);
    pull[node].has_record = pull[node].has_record && (phase[node] == PULL_FIRST || phase[node] == PULL_SECOND);
    is_served[node] = true;
    peer = 0
}

/* An old disk has any earlier content, down to none. */
inline lose_disk(node) {
    if :: durable[node].has_record = 0 :: skip fi;
    do
    :: durable[node].vector[0] > 0 -> durable[node].vector[0]--
    :: durable[node].vector[1] > 0 -> durable[node].vector[1]--
    :: durable[node].vector[2] > 0 -> durable[node].vector[2]--
    :: break
    od;
    d_step {
        printf("node %d restarts on a disk with record %d and incarnation %d\n",
               node, durable[node].has_record, durable[node].vector[node]);
        unrepaired_node = node;
#ifdef REACH
        disk_loss_count = disk_loss_count + is_saved;
#endif
        fault_count++;
        cut_power(node)
    }
}

inline kill_before_fsync(node, sender) {
    printf("node %d is killed before the fsync of the vector of node %d\n", node, sender);
    merge_vector(visible[node], visible[sender]);
    fault_count++;
    start_node(node)
}

#ifdef NO_DISK_LOSS_LIMIT
#define can_lose_disk(node) true
#elif defined(RESTORE)
#define can_lose_disk(node) false  /* Until they have caught up, the other two disks count as lost. */
#else
#define can_lose_disk(node) (unrepaired_node == NONE || unrepaired_node == node)
#endif

proctype StorageNode(byte node) {
    byte peer;
    do
    :: d_step { phase[node] != READY && !is_served[node] && serves_pulls(pulled_peer(node)) -> serve_pull(node) }
    :: d_step { is_served[node] -> receive_pull_reply(node) }
    /* Stands for other coordinators' writes and write-backs, for late requests, and for repair. */
    :: d_step {
#ifdef RESTORE
        false &&
#endif
        serves_coordinators(node) && !visible[node].has_record ->
        printf("node %d stores the record\n", node);
        store_record(node, true)
    }
    /* Periodic repair also carries crash vectors. */
    :: d_step {
        phase[node] == READY && exceeds_vector(visible[first_peer(node)], visible[node]) ->
        store_vector(node, visible[first_peer(node)])
    }
    :: d_step {
        phase[node] == READY && exceeds_vector(visible[second_peer(node)], visible[node]) ->
        store_vector(node, visible[second_peer(node)])
    }
    :: d_step { is_allowed(KILL, node) -> printf("node %d is killed\n", node); fault_count++; start_node(node) }
    :: d_step { is_allowed(KILL_BEFORE_FSYNC, node) -> kill_before_fsync(node, first_peer(node)) }
    :: d_step { is_allowed(KILL_BEFORE_FSYNC, node) -> kill_before_fsync(node, second_peer(node)) }
    :: d_step { is_allowed(POWER_LOSS, node) -> printf("node %d loses power\n", node); fault_count++; cut_power(node) }
    :: atomic { is_allowed(DISK_LOSS, node) && can_lose_disk(node) -> lose_disk(node) }
    od
}

inline finish_round(is_shown) {
    printf("the coordinator answers: record %d\n", is_shown);
    check(list_only_grows, is_shown || !was_saved_before_read);
#ifdef RESTORE
    check(restore_record_is_read, is_shown);
#endif
    mark(shown_after_two_disk_losses, is_shown && disk_loss_count == 2);
    is_saved = is_saved || is_shown
}

/* The code also lets the first reply supersede the second. Omitting that only adds behaviors. */
#ifdef NO_CRASH_VECTORS
#define supersedes_first(second) false
#else
#define supersedes_first(second) (visible[second].vector[first_node] > first_incarnation)
#endif
#ifdef NO_MAJORITY
#define completes_majority(second) true
#else
#define completes_majority(second) (second != first_node)
#endif

/* A write or write-back is a store followed by an exchange, so this serves for writes and reads. */
inline exchange_entries(node) {
    serves_coordinators(node) && completes_majority(node) ->
    printf("node %d replies: record %d, vector %d %d %d\n", node, visible[node].has_record,
           visible[node].vector[0], visible[node].vector[1], visible[node].vector[2]);
    if
    :: first_node == NONE ->
        was_saved_before_read = is_saved;
        first_node = node; first_incarnation = visible[node].vector[node]; first_has_record = visible[node].has_record
    :: else ->
        if
        :: supersedes_first(node) -> mark(reply_superseded, true)
        :: !supersedes_first(node) && first_has_record == visible[node].has_record -> finish_round(first_has_record)
        :: else ->
#if defined(NO_WRITE_BACK)
            finish_round(true)
#elif defined(NO_WAIT_FOR_WRITE_BACK)
            finish_round(false)
#else
            mark(write_back_needed, is_saved)
#endif
        fi;
        first_node = NONE; first_incarnation = 0; first_has_record = 0; was_saved_before_read = false
    fi
}

/*
 * Each round starts with no state, like another coordinator. One process suffices: the properties relate
 * a round to those that ended before it began, and concurrent rounds affect it only by storing the record.
 */
proctype Coordinator() {
    do
    :: d_step { exchange_entries(0) }
    :: d_step { exchange_entries(1) }
    :: d_step { exchange_entries(2) }
    od
}

#define can_advance(node) (phase[node] != READY && (is_served[node] || serves_pulls(pulled_peer(node))))
#define is_deadlocked (!all_ready && !can_advance(0) && !can_advance(1) && !can_advance(2))
#define is_record_lost (is_saved && (pair_misses_record(0, 1) || pair_misses_record(0, 2) || \
    pair_misses_record(1, 2) || !(visible[0].has_record || visible[1].has_record || visible[2].has_record)))

proctype Monitor() {
    do
    :: d_step { is_record_lost -> check(saved_record_survives, false) }
    :: d_step { is_deadlocked -> check(catch_up_terminates, false) }
    od
}

init {
    byte index;
    atomic {
        d_step {
            for (index : 0 .. 2) {
#ifdef RESTORE
                /* The record is BackupRestored, and only the restored node has it. */
                visible[index].has_record = (index == RESTORE);
                copy_content(durable[index], visible[index]);
                start_node(index)
#else
                set_content(visible[index], 0, 1, 1, 1);
                copy_content(durable[index], visible[index]);
                phase[index] = READY
#endif
            };
            index = 0
        };
        run StorageNode(0); run StorageNode(1); run StorageNode(2); run Coordinator();
        run Monitor()  /* Last, so that the search tries it first. */
    }
}
