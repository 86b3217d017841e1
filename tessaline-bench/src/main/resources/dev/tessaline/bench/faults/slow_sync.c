/*
 * Preloaded into a node. While the file $SLOW_SYNC_FILE exists, each fsync, each fdatasync and each positioned write to
 * a file opened with O_DSYNC takes 400 ms longer.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

#define DELAY_MICROS 400000

static void delay_if_enabled(void) {
    const char *control_file = getenv("SLOW_SYNC_FILE");
    if (control_file != NULL && access(control_file, F_OK) == 0) {
        usleep(DELAY_MICROS);
    }
}

int fsync(int descriptor) {
    delay_if_enabled();
    return (int) syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    delay_if_enabled();
    return (int) syscall(SYS_fdatasync, descriptor);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t byte_count, off64_t offset) {
    if (fcntl(descriptor, F_GETFL) & O_DSYNC) {
        delay_if_enabled();
    }
    return syscall(SYS_pwrite64, descriptor, buffer, byte_count, offset);
}
