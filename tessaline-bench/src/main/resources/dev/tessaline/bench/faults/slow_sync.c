/*
 * Preloaded into a node. While the file $SLOW_SYNC_FILE exists, each fsync, each fdatasync and each positioned write to
 * a file opened with O_DSYNC takes 400 ms longer. If the file holds a number, those writes are instead limited to that
 * many MB/s.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

#define DELAY_MICROS 400000

static void delay_if_enabled(size_t byte_count) {
    const char *control_path = getenv("SLOW_SYNC_FILE");
    FILE *control_file = control_path == NULL ? NULL : fopen(control_path, "r");
    if (control_file != NULL) {
        unsigned bytes_per_micro;
        int has_rate = fscanf(control_file, "%u", &bytes_per_micro) == 1 && bytes_per_micro > 0;
        fclose(control_file);
        usleep(has_rate ? byte_count / bytes_per_micro : DELAY_MICROS);
    }
}

int fsync(int descriptor) {
    delay_if_enabled(0);
    return (int) syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    delay_if_enabled(0);
    return (int) syscall(SYS_fdatasync, descriptor);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t byte_count, off64_t offset) {
    if (fcntl(descriptor, F_GETFL) & O_DSYNC) {
        delay_if_enabled(byte_count);
    }
    return syscall(SYS_pwrite64, descriptor, buffer, byte_count, offset);
}
