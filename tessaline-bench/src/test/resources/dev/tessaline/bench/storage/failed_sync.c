/*
 * Preloaded into a node. While the file $FAILED_SYNC_FILE exists, each sync fails with EIO, and so does each
 * synchronous write, after its first block has been written.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

#define BLOCK_BYTES 4096

static int is_fault_active(void) {
    return access(getenv("FAILED_SYNC_FILE"), F_OK) == 0;
}

static int report_io_error(void) {
    errno = EIO;
    return -1;
}

int fsync(int descriptor) {
    return is_fault_active() ? report_io_error() : (int) syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    return is_fault_active() ? report_io_error() : (int) syscall(SYS_fdatasync, descriptor);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    if ((fcntl(descriptor, F_GETFL) & O_DSYNC) != 0 && is_fault_active()) {
        syscall(SYS_pwrite64, descriptor, bytes, length < BLOCK_BYTES ? length : BLOCK_BYTES, offset);
        return report_io_error();
    }
    return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}
