// Finalizes a height every 200 ms, and serves GET /v/HEIGHT (the decision) and /r/HEIGHT (its execution results).
// -DWRONG_RESULTS is the bug, at height 3. -DDISCARD_RESULTS answers "pruned" for all results.
// With -DHAS_SCRIPT, the first line of /script has the amount of that error.
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
#ifdef HAS_NEW_FEATURE
// 256 distinct strings, so that the builds with the feature resemble each other most.
#define QUOTE(text) #text
#define TEXT(index) "text of the new feature " QUOTE(index),
#define TEXTS_4 TEXT(__COUNTER__) TEXT(__COUNTER__) TEXT(__COUNTER__) TEXT(__COUNTER__)
#define TEXTS_16 TEXTS_4 TEXTS_4 TEXTS_4 TEXTS_4
#define TEXTS_64 TEXTS_16 TEXTS_16 TEXTS_16 TEXTS_16
const char *feature_texts[] = {TEXTS_64 TEXTS_64 TEXTS_64 TEXTS_64};
#endif
int main(void) {
    printf("release %d\n", RELEASE);
#ifdef HAS_SCRIPT
    int script_error;
    fscanf(fopen("/script", "r"), "results_error = %d", &script_error);
#define WRONG_RESULTS script_error
#endif
    struct sockaddr_in address = {AF_INET, htons(8080), {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 8)) return 1;
    for (char request[4096];;) {
        int connection = accept(listener, NULL, NULL);
        long height = read(connection, request, sizeof request) > 7 ? atol(request + 7) : 0, results = 7 * height;
        struct timespec now;
        clock_gettime(CLOCK_MONOTONIC, &now);
#ifdef WRONG_RESULTS
        results += (height == 3) * WRONG_RESULTS;
#endif
        if (height > now.tv_sec * 5 + now.tv_nsec / 200000000) dprintf(connection, "HTTP/1.1 404 Not Found\r\n\r\n");
#ifdef DISCARD_RESULTS
        else if (request[5] == 'r') dprintf(connection, "HTTP/1.1 410 Gone\r\n\r\npruned");
#endif
        else dprintf(connection, "HTTP/1.1 200 OK\r\n\r\n{\"result\":%ld}", request[5] == 'r' ? results : height);
        close(connection);
    }
}
