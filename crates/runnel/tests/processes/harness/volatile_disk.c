// A library for LD_PRELOAD that records what a real disk would still hold after a power cut.
//
// The process writes to its real files as usual. When it syncs something under $VOLATILE_DISK, this library
// records it in $VOLATILE_DISK_STATE, and `volatile_disk.rs` later rebuilds the files from that record alone:
//
//   file-INODE       the file's contents as of its last sync
//   directory-INODE  the directory's entries as of its last sync, one a line: "file-INODE NAME" or "directory-INODE NAME"
//   pin-INODE        a hard link to the file, so that no other file can be given its inode number
//   fuse             if present, the number of the `fsync` call at which the process is killed
//
// A sync compares the whole file with its record. It therefore sees every way of writing, including mmap,
// O_DIRECT, fallocate and raw system calls. A way of syncing that is not intercepted here, such as a raw
// system call from rustix or io_uring, records nothing. The data is then lost at the cut, and the test fails.
//
// Directories cannot be pinned, so a directory that is removed may be confused with one that is created later.

#define _GNU_SOURCE
#undef _FILE_OFFSET_BITS
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

// How long a sync takes before anything is durable. A cut in that time catches an acknowledgment that came too early.
#define SYNC_MICROSECONDS 2000
#define CHUNK_BYTES (64 << 10)
#define MAX_LISTING_BYTES (256 << 10)

#define REQUIRE(condition) ((condition) ? (void)0 : (perror("volatile disk: " #condition), abort()))

static const char *disk;
static int state;
static atomic_long fsyncs_left;

__attribute__((constructor)) static void start(void) {
    REQUIRE((disk = getenv("VOLATILE_DISK")) && getenv("VOLATILE_DISK_STATE"));
    REQUIRE((state = open(getenv("VOLATILE_DISK_STATE"), O_DIRECTORY | O_CLOEXEC)) >= 0);
    int fuse = openat(state, "fuse", O_RDONLY);
    if (fuse >= 0) {
        char number[32] = {0};
        REQUIRE(read(fuse, number, sizeof number - 1) > 0);
        fsyncs_left = atol(number);
        close(fuse);
    }
}

// A short string that can be returned by value.
typedef struct { char text[48]; } Name;

static Name name_of(const char *prefix, uintmax_t number) {
    Name name;
    snprintf(name.text, sizeof name.text, "%s%ju", prefix, number);
    return name;
}

static int is_on_disk(int fd) {
    char path[PATH_MAX] = {0};
    size_t length = strlen(disk);
    return readlink(name_of("/proc/self/fd/", fd).text, path, sizeof path - 1) > 0 &&
           strncmp(path, disk, length) == 0 && (path[length] == '/' || path[length] == 0);
}

// Returns false if the file has lost its last name and was never pinned.
static int pin(int fd, ino_t inode) {
    Name pin = name_of("pin-", inode);
    int failed = linkat(AT_FDCWD, name_of("/proc/self/fd/", fd).text, state, pin.text, AT_SYMLINK_FOLLOW);
    REQUIRE(!failed || errno == EEXIST || errno == ENOENT);
    return faccessat(state, pin.text, F_OK, 0) == 0;
}

typedef struct Change {
    struct Change *next;
    off_t offset;
    ssize_t length;
    char bytes[CHUNK_BYTES];
} Change;

// Makes a range of a file durable, as it is when the call begins. A negative `end` means the whole file and its length.
static void sync_file(int fd, ino_t inode, off_t offset, off_t end) {
    if (!pin(fd, inode)) return;
    // The caller's descriptor may be write-only, or need aligned buffers.
    int live = open(name_of("/proc/self/fd/", fd).text, O_RDONLY | O_CLOEXEC);
    int durable = openat(state, name_of("file-", inode).text, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
    struct stat status;
    REQUIRE(live >= 0 && durable >= 0 && flock(durable, LOCK_EX) == 0 && fstat(live, &status) == 0);
    int is_whole = end < 0;
    if (is_whole) end = status.st_size;

    Change *changes = NULL, *chunk = malloc(sizeof *chunk);
    char *old = malloc(CHUNK_BYTES);
    for (; offset < end; offset += CHUNK_BYTES) {
        chunk->length = pread(live, chunk->bytes, end - offset < CHUNK_BYTES ? end - offset : CHUNK_BYTES, offset);
        REQUIRE(chunk->length >= 0);
        if (pread(durable, old, chunk->length, offset) != chunk->length || memcmp(old, chunk->bytes, chunk->length)) {
            chunk->offset = offset;
            chunk->next = changes;
            changes = chunk;
            chunk = malloc(sizeof *chunk);
        }
    }
    free(chunk);
    free(old);

    usleep(SYNC_MICROSECONDS);
    // The last chunk goes first, so a cut in the middle of this loop leaves a hole, as a disk that reorders does.
    while ((chunk = changes)) {
        REQUIRE(pwrite(durable, chunk->bytes, chunk->length, chunk->offset) == chunk->length);
        changes = chunk->next;
        free(chunk);
    }
    REQUIRE(!is_whole || ftruncate(durable, end) == 0);
    close(durable);
    close(live);
}

// One system call reads all entries, so that a concurrent rename is seen wholly or not at all.
static long read_entries(int directory, char *entries) {
    memset(entries, 0, MAX_LISTING_BYTES);
    REQUIRE(lseek(directory, 0, SEEK_SET) == 0);
    long length = syscall(SYS_getdents64, directory, entries, MAX_LISTING_BYTES);
    REQUIRE(length >= 0 && length < MAX_LISTING_BYTES / 2);
    return length;
}

// Writes a directory's entries to `listing`. Returns false if they changed meanwhile.
static int list(int directory, int listing) {
    static char before[MAX_LISTING_BYTES], after[MAX_LISTING_BYTES];
    long length = read_entries(directory, before);
    int is_complete = 1;
    for (long at = 0; at < length; at += ((struct dirent64 *)(before + at))->d_reclen) {
        const char *name = ((struct dirent64 *)(before + at))->d_name;
        if (!strcmp(name, ".") || !strcmp(name, "..")) continue;
        struct stat status;
        int entry = openat(directory, name, O_PATH | O_CLOEXEC);
        REQUIRE(entry >= 0 || errno == ENOENT);
        if (entry < 0) return 0;
        REQUIRE(fstat(entry, &status) == 0);
        is_complete &= S_ISDIR(status.st_mode) || pin(entry, status.st_ino);
        Name record = name_of(S_ISDIR(status.st_mode) ? "directory-" : "file-", status.st_ino);
        REQUIRE(dprintf(listing, "%s %s\n", record.text, name) > 0);
        close(entry);
    }
    return is_complete && read_entries(directory, after) == length && !memcmp(before, after, length);
}

// Makes a directory's entries durable. That does nothing for the contents of the files that they name.
static void sync_directory(int fd, ino_t inode) {
    // The mutex guards this process's buffers and draft. The file lock orders the syncs of processes that share a directory.
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    pthread_mutex_lock(&mutex);
    int directory = openat(fd, ".", O_DIRECTORY | O_CLOEXEC), is_listed = 0;
    REQUIRE(directory >= 0 && flock(directory, LOCK_EX) == 0);
    Name draft = name_of("draft-", getpid());
    while (!is_listed) {
        int listing = openat(state, draft.text, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
        REQUIRE(listing >= 0);
        is_listed = list(directory, listing);
        close(listing);
    }
    usleep(SYNC_MICROSECONDS);
    REQUIRE(renameat(state, draft.text, state, name_of("directory-", inode).text) == 0);
    close(directory);
    pthread_mutex_unlock(&mutex);
}

// The record takes the place of the real sync, whose speed would depend on everything else on the machine.
int fdatasync(int fd) {
    struct stat status;
    if (!is_on_disk(fd)) return syscall(SYS_fsync, fd);
    REQUIRE(fstat(fd, &status) == 0);
    if (S_ISDIR(status.st_mode)) sync_directory(fd, status.st_ino);
    else sync_file(fd, status.st_ino, 0, -1);
    return 0;
}

int fsync(int fd) {
    if (is_on_disk(fd) && atomic_fetch_sub(&fsyncs_left, 1) == 1) raise(SIGKILL);
    return fdatasync(fd);
}

// A write with O_SYNC, O_DSYNC or the like makes its own bytes durable, and no others. A negative offset means the file's own.
static ssize_t finish_write(int fd, ssize_t written, off_t offset, int flags) {
    if (written <= 0) return written;
    int mode = fcntl(fd, F_GETFL);
    if (mode >= 0 && (mode & O_DSYNC || flags & (RWF_DSYNC | RWF_SYNC)) && is_on_disk(fd)) {
        struct stat status;
        REQUIRE(fstat(fd, &status) == 0);
        if (offset < 0) offset = lseek(fd, 0, SEEK_CUR) - written;
        sync_file(fd, status.st_ino, offset, offset + written);
    }
    return written;
}

#define INTERCEPT(function, parameters, arguments, offset, flags)      \
    ssize_t function parameters {                                      \
        static _Atomic(__typeof__(&function)) real;                    \
        if (!real) real = dlsym(RTLD_NEXT, #function);                 \
        return finish_write(fd, (*real) arguments, offset, flags);     \
    }

typedef const struct iovec *Pieces;
INTERCEPT(write, (int fd, const void *bytes, size_t n), (fd, bytes, n), -1, 0)
INTERCEPT(writev, (int fd, Pieces pieces, int n), (fd, pieces, n), -1, 0)
INTERCEPT(pwrite, (int fd, const void *bytes, size_t n, off_t at), (fd, bytes, n, at), at, 0)
INTERCEPT(pwrite64, (int fd, const void *bytes, size_t n, off64_t at), (fd, bytes, n, at), at, 0)
INTERCEPT(pwritev, (int fd, Pieces pieces, int n, off_t at), (fd, pieces, n, at), at, 0)
INTERCEPT(pwritev64, (int fd, Pieces pieces, int n, off64_t at), (fd, pieces, n, at), at, 0)
INTERCEPT(pwritev2, (int fd, Pieces pieces, int n, off_t at, int flags), (fd, pieces, n, at, flags), at, flags)
INTERCEPT(pwritev64v2, (int fd, Pieces pieces, int n, off64_t at, int flags), (fd, pieces, n, at, flags), at, flags)
