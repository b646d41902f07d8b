/* The effects that the core needs. Each program that links the core defines these functions.
 * They take effect in call order, and none keeps a pointer to its arguments. */
#ifndef NEROVA_HOST_H
#define NEROVA_HOST_H

#include "codec.h"

enum { ALL_PEERS = 0xFFFF };

typedef enum { FILE_LOG, FILE_BLOCKS, FILE_SNAPSHOT_A, FILE_SNAPSHOT_B, FILE_COUNT } FileId;

typedef enum {
    TIMER_PROPOSE,
    TIMER_PREVOTE,
    TIMER_PRECOMMIT,
    TIMER_PAUSE,
    TIMER_RESEND,
    TIMER_CATCH_UP,
    TIMER_COUNT,
} TimerId;

typedef struct {
    uint64_t height;
    uint8_t value[2 * sizeof(Id)];
    const uint64_t *weights;
    size_t weight_count;
    Bytes detail;
} Finalization;

typedef struct {
    uint64_t height;
    uint32_t round, code;
} StateReport;

typedef struct Host Host;

/* `peer` is a node index or ALL_PEERS. */
void host_send(Host *host, unsigned peer, Bytes message);
void host_set_timer(Host *host, TimerId timer, uint64_t delay_ms);
void host_cancel_timer(Host *host, TimerId timer);
void host_write_file(Host *host, FileId file, uint64_t offset, Bytes data);
void host_truncate_file(Host *host, FileId file, uint64_t length);
void host_sync_file(Host *host, FileId file);
void host_report_finalization(Host *host, const Finalization *finalization);
void host_report_state(Host *host, const StateReport *state);
/* Returns milliseconds since 1970. */
uint64_t host_read_wall_clock(Host *host);
uint64_t host_draw_entropy(Host *host);

#endif
