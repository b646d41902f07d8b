/*
 * Three storage nodes and one record: catch-up, incarnations, crash vectors, majorities and write-back.
 * Follows forkhunt.cluster.storage.node, coordinator.quorum and coordinator.log.
 *
 * A build is acknowledged and pulled by the same rules, so the record stands for one too. A starting node
 * verifies its disk first, which makes a corrupt copy an absent one: DISK_LOSS covers corruption.
 *
 * -DEXCLUSIONS=<n> lets ready nodes exclude a peer n times, at any moment (storage.exclusion). A starting
 * node can then catch up from a single peer, which holds all saved data.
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

#ifdef EXCLUSIONS
#define MAX_REVOCATIONS exclusion_count
/* The node that revokes first. Nodes differ only in the order in which they ask their peers. */
#ifndef FIRST_HOLDER
#define FIRST_HOLDER 0
#endif
#else
#define MAX_REVOCATIONS 0
#endif

#define NONE 3
#define max(a, b) ((a) > (b) -> (a) : (b))
#define first_peer(node) (node == 0 -> 1 : 0)
#define second_peer(node) (node == 2 -> 1 : 2)
/* Spin prints the asserted expression, so each property is a named variable. */
#define check(property, condition) property = (condition); assert(property)

mtype = { KILL, KILL_BEFORE_FSYNC, POWER_LOSS, DISK_LOSS };
/* ASK is choose_incarnation, and PULL is pull_from_peers. */
mtype = { ASK_FIRST, ASK_SECOND, PULL_FIRST, PULL_SECOND, ASK_SOLE, PULL_SOLE, READY };

#ifdef EXCLUSIONS
/* `revoked` is in memory only. In a reply, `is_sufficient` says that the puller needs no other peer. */
typedef Content { bit has_record; bit is_sufficient; byte vector[3]; byte revoked[3] };
#else
typedef Content { bit has_record; byte vector[3] };
#endif

Content visible[3];  /* What a node reads, including the page cache. */
Content durable[3];  /* What survives a power loss. */
mtype phase[3];
byte incarnation[3];
Content pull[3];     /* A node's pull request or, once it is served, the reply. Both can be delayed. */
bool is_served[3];
byte unrepaired_node = NONE;
byte fault_count;
#ifdef EXCLUSIONS
byte exclusion_count;
byte sole_peer[3] = NONE;  /* The one peer that a node pulls from, to catch up or to confirm an exclusion. */
byte excluded[3] = NONE;   /* The peer whose confirmed exclusion makes a node hold all saved data. */
byte excluded_incarnation[3];
#endif

/* The first reply of an exchange, which the coordinator can hold for any time. */
byte first_node = NONE, first_incarnation;
bit first_has_record;
bool was_saved_before_read;
bool is_saved;       /* The record was acknowledged or shown. */

bool saved_record_survives = true, list_only_grows = true, catch_up_terminates = true;
bool restore_record_is_read = true;
#ifdef REACH
bool reply_superseded, write_back_needed, shown_after_two_disk_losses, all_ready_after_two_restarts;
bool has_two_starting_nodes, ready_from_one_peer_after_disk_loss;
byte disk_loss_count;
#define mark(flag, condition) flag = (condition); assert(!REACH)
#else
#define mark(flag, condition) skip
#endif

#define all_ready (phase[0] == READY && phase[1] == READY && phase[2] == READY)
#define exceeds_vector(a, b) (a.vector[0] > b.vector[0] || a.vector[1] > b.vector[1] || a.vector[2] > b.vector[2])
#define third_node(a, b) (3 - (a) - (b))
/* What a node's vote gives as the incarnation of `other`. A revoked one counts as superseded. */
#if defined(EXCLUSIONS) && !defined(NO_REVOCATION_IN_VOTES)
#define vote_for(node, other) max(visible[node].vector[other], visible[node].revoked[other] + 1)
#else
#define vote_for(node, other) visible[node].vector[other]
#endif
#define pair_misses_record(a, b) \
    (phase[a] == READY && phase[b] == READY && !visible[a].has_record && !visible[b].has_record)

inline set_content(content, record, v0, v1, v2) {
    content.has_record = record; content.vector[0] = v0; content.vector[1] = v1; content.vector[2] = v2
}

inline copy_content(to, from) {
    set_content(to, from.has_record, from.vector[0], from.vector[1], from.vector[2])
}

#ifdef EXCLUSIONS
inline set_revocations(content, r0, r1, r2) {
    content.revoked[0] = r0; content.revoked[1] = r1; content.revoked[2] = r2
}

inline merge_revocations(into, other) {
    into.revoked[0] = max(into.revoked[0], other.revoked[0]);
    into.revoked[1] = max(into.revoked[1], other.revoked[1]);
    into.revoked[2] = max(into.revoked[2], other.revoked[2])
}

inline copy_revocations(to, from) {
    set_revocations(to, from.revoked[0], from.revoked[1], from.revoked[2])
}
#endif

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
#ifdef EXCLUSIONS
    sole_peer[puller] = (next_phase == ASK_SOLE || next_phase == PULL_SOLE -> sole_peer[puller] : NONE);
    excluded[puller] = NONE; excluded_incarnation[puller] = 0;
    pull[puller].is_sufficient = false;
    if
    :: next_phase == READY -> set_revocations(pull[puller], 0, 0, 0)
    :: else -> copy_revocations(pull[puller], visible[puller])
    fi;
#endif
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
#ifdef EXCLUSIONS
    set_revocations(visible[starter], 0, 0, 0);
#endif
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

#ifdef NO_EXCLUSION_EXPIRY
#define is_still_excluded(peer) true
#else
#define is_still_excluded(peer) (visible[peer].vector[excluded[peer]] == excluded_incarnation[peer])
#endif
#if defined(NO_EXCLUSION)
#define holds_saved_data(peer, puller) (phase[peer] == READY)
#elif defined(NO_EXCLUDED_PULLER_CHECK)
#define holds_saved_data(peer, puller) (excluded[peer] == puller || \
    excluded[peer] != NONE && is_still_excluded(peer))
#else
#define holds_saved_data(peer, puller) (excluded[peer] == third_node(peer, puller) && is_still_excluded(peer))
#endif

#ifdef EXCLUSIONS
#define is_revoked(node, other) (visible[node].revoked[other] >= visible[node].vector[other])
#define is_current(node) (incarnation[node] == visible[node].vector[node] && !is_revoked(node, node))

/* A ready node that learns of its own revocation catches up again. */
inline store_revocations(learner, source) {
    merge_revocations(visible[learner], source);
    if
    :: phase[learner] == READY && is_revoked(learner, learner) -> enter_phase(learner, ASK_FIRST)
    :: else
    fi
}

/* Any pull that carries the revocation of the third node confirms that node's exclusion. */
inline start_confirmation(node, partner) {
    phase[node] == READY && sole_peer[node] == NONE && exclusion_count < EXCLUSIONS &&
    (exclusion_count > 0 || node == FIRST_HOLDER && partner == (FIRST_HOLDER + 1) % 3) ->
    printf("node %d revokes the incarnation of node %d\n", node, third_node(node, partner));
    exclusion_count++;
    visible[node].revoked[third_node(node, partner)] = visible[node].vector[third_node(node, partner)];
    sole_peer[node] = partner;
    copy_content(pull[node], visible[node]); copy_revocations(pull[node], visible[node]);
    excluded[node] = NONE; excluded_incarnation[node] = visible[node].vector[third_node(node, partner)]
}

inline choose_sole_peer(node, partner) {
    !is_served[node] && (phase[node] == ASK_FIRST || phase[node] == PULL_FIRST) && holds_saved_data(partner, node) ->
    sole_peer[node] = partner;
    phase[node] = (phase[node] == ASK_FIRST -> ASK_SOLE : PULL_SOLE)
}
#else
#define is_current(node) (incarnation[node] == visible[node].vector[node])
#endif

inline receive_pull_reply(node) {
#ifdef NO_INCARNATION_FROM_PEERS
    pull[node].vector[node] = 0;
#endif
    store_vector(node, pull[node]);
    store_record(node, pull[node].has_record);
#ifdef EXCLUSIONS
    merge_revocations(visible[node], pull[node]);
#endif
    if
    :: phase[node] == ASK_FIRST -> enter_phase(node, ASK_SECOND)
#ifdef EXCLUSIONS
    :: phase[node] == READY ->
        if
        :: is_revoked(node, node) -> enter_phase(node, ASK_FIRST)
        :: else ->
            excluded[node] = (pull[node].is_sufficient -> third_node(node, sole_peer[node]) : NONE);
            sole_peer[node] = NONE; is_served[node] = false; pull[node].is_sufficient = false;
            set_content(pull[node], 0, 0, 0, 0); set_revocations(pull[node], 0, 0, 0)
        fi
    :: phase[node] == ASK_SOLE && !pull[node].is_sufficient -> enter_phase(node, ASK_FIRST)
    :: phase[node] == PULL_SOLE && !pull[node].is_sufficient -> enter_phase(node, PULL_FIRST)
    :: phase[node] == ASK_SECOND || phase[node] == ASK_SOLE && pull[node].is_sufficient ->
#else
    :: phase[node] == ASK_SECOND ->
#endif
        visible[node].vector[node]++;
        incarnation[node] = visible[node].vector[node];
        commit_writes(node);
        /* Each repetition of catch-up takes a new incarnation, so this bound excludes a livelock. */
        check(catch_up_terminates, incarnation[node] <= 1 + 2 * fault_count + MAX_REVOCATIONS);
        enter_phase(node, PULL_FIRST)
#ifdef NO_SECOND_PEER
    :: phase[node] == PULL_FIRST -> enter_phase(node, READY)
#else
    :: phase[node] == PULL_FIRST -> enter_phase(node, PULL_SECOND)
#endif
#ifdef EXCLUSIONS
    :: phase[node] == PULL_SECOND || phase[node] == PULL_SOLE && pull[node].is_sufficient ->
        mark(ready_from_one_peer_after_disk_loss, phase[node] == PULL_SOLE && disk_loss_count > 0);
#else
    :: phase[node] == PULL_SECOND ->
#endif
        if
        :: is_current(node) -> enter_phase(node, READY)
        :: else -> incarnation[node] = 0; enter_phase(node, ASK_FIRST)
        fi
    fi;
    mark(all_ready_after_two_restarts, all_ready && has_two_starting_nodes)
}

#ifdef EXCLUSIONS
#define pulled_peer(node) (sole_peer[node] == NONE -> next_peer(node) : sole_peer[node])
#define is_pulling(node) (phase[node] != READY || sole_peer[node] != NONE)
#else
#define pulled_peer(node) next_peer(node)
#define is_pulling(node) (phase[node] != READY)
#endif
#define next_peer(node) \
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
#ifdef EXCLUSIONS
#ifndef NO_REVOCATION_AT_PARTNER
    store_revocations(peer, pull[node]);
#endif
    copy_revocations(pull[node], visible[peer]);
    if
#ifdef NO_READY_PARTNER
    :: phase[node] == READY -> pull[node].is_sufficient = true
#else
    :: phase[node] == READY -> pull[node].is_sufficient = (phase[peer] == READY)
#endif
    :: else -> pull[node].is_sufficient = sole_peer[node] != NONE && holds_saved_data(peer, node)
    fi;
#endif
    copy_content(pull[node], visible[peer]);
    pull[node].has_record = pull[node].has_record &&
        phase[node] != ASK_FIRST && phase[node] != ASK_SECOND && phase[node] != ASK_SOLE;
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

#define learns_revocation(a, b) (visible[b].revoked[0] > visible[a].revoked[0] || \
    visible[b].revoked[1] > visible[a].revoked[1] || visible[b].revoked[2] > visible[a].revoked[2])

proctype StorageNode(byte node) {
    byte peer;
    do
#ifdef EXCLUSIONS
    :: d_step { start_confirmation(node, first_peer(node)) }
    :: d_step { start_confirmation(node, second_peer(node)) }
    :: d_step { choose_sole_peer(node, first_peer(node)) }
    :: d_step { choose_sole_peer(node, second_peer(node)) }
    :: d_step { phase[node] == READY && learns_revocation(node, first_peer(node)) ->
        store_vector(node, visible[first_peer(node)]); store_revocations(node, visible[first_peer(node)]) }
    :: d_step { phase[node] == READY && learns_revocation(node, second_peer(node)) ->
        store_vector(node, visible[second_peer(node)]); store_revocations(node, visible[second_peer(node)]) }
#endif
    :: d_step { is_pulling(node) && !is_served[node] && serves_pulls(pulled_peer(node)) -> serve_pull(node) }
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

/* The code also lets the first reply supersede the second. Only an exclusion depends on that. */
#ifdef EXCLUSIONS
byte first_vote[3];
#define is_superseded_by_first(second) (first_vote[second] > visible[second].vector[second])
#else
#define is_superseded_by_first(second) false
#endif
#ifdef NO_CRASH_VECTORS
#define supersedes_first(second) false
#else
#define supersedes_first(second) (vote_for(second, first_node) > first_incarnation || is_superseded_by_first(second))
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
#ifdef EXCLUSIONS
        first_vote[0] = vote_for(node, 0); first_vote[1] = vote_for(node, 1); first_vote[2] = vote_for(node, 2);
#endif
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
#ifdef EXCLUSIONS
        first_vote[0] = 0; first_vote[1] = 0; first_vote[2] = 0;
#endif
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
