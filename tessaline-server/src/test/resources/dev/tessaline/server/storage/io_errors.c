// An LD_PRELOAD library that fails system calls with EIO. The file named by IO_ERROR_FILE, if it exists, holds one rule:
//
//   read SUBSTRING START END   fails each positional read that overlaps those offsets, in files whose path has SUBSTRING
//   sync SUBSTRING 0 0         fails one sync of such a file, on a thread that has linked a table file since the rule exists
//   open SUBSTRING 0 0         fails each opening of such a file
//   write SUBSTRING START END  fails each positional write in the same way
//   hang SUBSTRING START END   blocks each such write for as long as the rule exists
//   flaky SUBSTRING COUNT 0    fails the positional reads of such files for 300 ms, after COUNT of them have succeeded
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static __thread int has_linked;

static long rule_start;

static int matches_rule(const char *operation, int descriptor, long offset, long length) {
    char rule_operation[16], substring[256], link_path[64], path[4096] = "";
    long start, end;
    FILE *file = fopen(getenv("IO_ERROR_FILE"), "r");
    if (!file) {
        return 0;
    }
    int field_count = fscanf(file, "%15s %255s %ld %ld", rule_operation, substring, &start, &end);
    fclose(file);
    rule_start = start;
    sprintf(link_path, "/proc/self/fd/%d", descriptor);
    return field_count == 4 && strcmp(operation, rule_operation) == 0 && readlink(link_path, path, sizeof path - 1) > 0 &&
           strstr(path, substring) && offset <= end && offset + length >= start;
}

static int is_in_outage(int descriptor) {
    static long read_count, end_millis;
    if (!matches_rule("flaky", descriptor, 0, 1L << 60)) {
        return 0;
    }
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    long now_millis = now.tv_sec * 1000 + now.tv_nsec / 1000000;
    if (read_count++ == rule_start) {
        end_millis = now_millis + 300;
    }
    return now_millis < end_millis;
}

ssize_t pread(int descriptor, void *buffer, size_t length, off_t offset) {
    ssize_t byte_count = syscall(SYS_pread64, descriptor, buffer, length, offset);
    if (byte_count > 0 && (matches_rule("read", descriptor, offset, byte_count - 1) || is_in_outage(descriptor))) {
        errno = EIO;
        return -1;
    }
    return byte_count;
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    return pread(descriptor, buffer, length, offset);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    while (matches_rule("hang", descriptor, offset, length)) {
        usleep(10000);
    }
    if (matches_rule("write", descriptor, offset, length)) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}

ssize_t pwrite(int descriptor, const void *buffer, size_t length, off_t offset) __attribute__((alias("pwrite64")));

int open(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int descriptor = syscall(SYS_openat, AT_FDCWD, path, flags, va_arg(arguments, int));
    va_end(arguments);
    if (descriptor >= 0 && matches_rule("open", descriptor, 0, 0)) {
        close(descriptor);
        errno = EIO;
        return -1;
    }
    return descriptor;
}

int open64(const char *path, int flags, ...) __attribute__((alias("open")));

int link(const char *source, const char *target) {
    has_linked = strstr(target, ".sst") && access(getenv("IO_ERROR_FILE"), F_OK) == 0;
    return syscall(SYS_linkat, AT_FDCWD, source, AT_FDCWD, target, 0);
}

int fdatasync(int descriptor) {
    if (has_linked && matches_rule("sync", descriptor, 0, 0)) {
        unlink(getenv("IO_ERROR_FILE"));
        errno = EIO;
        return -1;
    }
    return syscall(SYS_fdatasync, descriptor);
}
