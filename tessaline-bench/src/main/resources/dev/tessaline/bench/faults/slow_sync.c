/* Preloaded into a node. While the file $SLOW_SYNC_FILE exists, each fsync and fdatasync takes 400 ms longer. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

#define DELAY_MICROS 400000

static int sync_with_delay(long system_call, int descriptor) {
    const char *control_file = getenv("SLOW_SYNC_FILE");
    if (control_file != NULL && access(control_file, F_OK) == 0) {
        usleep(DELAY_MICROS);
    }
    return (int) syscall(system_call, descriptor);
}

int fsync(int descriptor) {
    return sync_with_delay(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    return sync_with_delay(SYS_fdatasync, descriptor);
}
