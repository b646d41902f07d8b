/* Reports the rows of an SQLite database, then commits more, and reports the count after each commit. */
#include <sqlite3.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static sqlite3 *database;

static int print_state(void *context, int column_count, char **values, char **names) {
    printf("state %s\n", values[0]);
    return fflush(stdout);
}

static void execute(const char *statements, int (*handle_row)(void *, int, char **, char **)) {
    if (sqlite3_exec(database, statements, handle_row, NULL, NULL) != SQLITE_OK) {
        fprintf(stderr, "%s: %s\n", statements, sqlite3_errmsg(database));
        exit(1);
    }
}

/* Arguments: the journal mode, the synchronous setting, and the number of commits. */
int main(int argument_count, char **arguments) {
    sqlite3_open("/data/rows.db", &database);
    execute(sqlite3_mprintf("PRAGMA synchronous = %s; PRAGMA journal_mode = %s", arguments[2], arguments[1]), NULL);
    execute("PRAGMA mmap_size = 1000000; PRAGMA wal_autocheckpoint = 6; CREATE TABLE IF NOT EXISTS rows (value)", NULL);
    for (int commit = 0; commit <= atoi(arguments[3]); commit++) {
        if (commit) execute("INSERT INTO rows VALUES (randomblob(5000))", NULL);
        execute("SELECT iif(integrity_check = 'ok', (SELECT count(*) FROM rows), integrity_check) "
                "FROM pragma_integrity_check", print_state);
    }
    pause();
}
