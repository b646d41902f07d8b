#include <err.h>
#include <stdio.h>
#include <stdlib.h>

#include "support.h"

int main(int argument_count, char **arguments) {
    if (argument_count != 2) {
        errx(EXIT_FAILURE, "usage: tests VECTOR_DIRECTORY");
    }
    run_vector_tests(arguments[1]);
    run_ledger_tests();
    run_cluster_tests();
    puts("all tests passed");
    return EXIT_SUCCESS;
}
