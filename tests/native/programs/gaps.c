// Daemons that need what the simulator has only in part. The first argument selects one.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <ifaddrs.h>
#include <linux/fs.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netdb.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/xattr.h>
#include <time.h>
#include <unistd.h>

static void make_calls(long count) {
    struct timespec time;
    while (count--) clock_gettime(CLOCK_MONOTONIC, &time);
}

static void log_interfaces(void) {
    struct ifaddrs *item;
    if (getifaddrs(&item)) exit(1);
    for (; item; item = item->ifa_next) {
        if (!item->ifa_addr || item->ifa_addr->sa_family != AF_INET) continue;
        printf("%s %s", item->ifa_name, inet_ntoa(((struct sockaddr_in *)item->ifa_addr)->sin_addr));
        printf(" %s", inet_ntoa(((struct sockaddr_in *)item->ifa_netmask)->sin_addr));
        printf(" up=%d loopback=%d\n", !!(item->ifa_flags & IFF_UP), !!(item->ifa_flags & IFF_LOOPBACK));
    }
    struct { struct nlmsghdr header; struct rtmsg route; } message[16] = {{{sizeof *message, RTM_GETROUTE, NLM_F_REQUEST | NLM_F_DUMP}}};
    int route_socket = socket(AF_NETLINK, SOCK_DGRAM, NETLINK_ROUTE);
    send(route_socket, message, sizeof *message, 0);
    int size = recv(route_socket, message, sizeof message, 0) - NLMSG_LENGTH(sizeof message->route);
    for (struct rtattr *field = RTM_RTA(&message->route); RTA_OK(field, size); field = RTA_NEXT(field, size)) {
        if (field->rta_type != RTA_DST) continue;
        printf("route %s/%d\n", inet_ntoa(*(struct in_addr *)RTA_DATA(field)), message->route.rtm_dst_len);
    }
}

static void log_events(int notifier, const char *label) {
    char buffer[4096] __attribute__((aligned(8)));
    int size = -1;
    static unsigned last_cookie;
    ioctl(notifier, FIONREAD, &size);
    printf("%s: %d bytes\n", label, size);
    size = read(notifier, buffer, sizeof buffer);
    for (char *next = buffer; next < buffer + size;) {
        struct inotify_event *event = (void *)next;
        int is_paired = event->cookie && event->cookie == last_cookie;
        printf("%d %#x %s paired=%d\n", event->wd, event->mask, event->len ? event->name : "", is_paired);
        last_cookie = event->cookie, next += sizeof *event + event->len;
    }
}

static void watch_files(void) {
    int notifier = inotify_init1(IN_NONBLOCK);
    int mask = IN_MODIFY | IN_MOVE | IN_CREATE | IN_DELETE | IN_MOVE_SELF | IN_DELETE_SELF;
    mkdir("a", 0700), mkdir("b", 0700);
    inotify_add_watch(notifier, "b", mask), inotify_add_watch(notifier, "a", mask);
    printf("again: %d\n", inotify_add_watch(notifier, "a", mask));
    inotify_add_watch(notifier, "absent", mask), printf("absent: %d\n", errno);
    int file = creat("a/first", 0600);
    write(file, "1", 1), write(file, "2", 1), fsync(file), close(file), log_events(notifier, "write");
    rename("a/first", "b/a_name_of_16_char"), log_events(notifier, "rename");
    close(creat("b/new", 0600)), rename("b/new", "b/a_name_of_16_char"), log_events(notifier, "replace");
    mkdir("a/child", 0700), rmdir("a/child"), unlink("b/a_name_of_16_char"), log_events(notifier, "remove");
    rename("a", "c"), rmdir("c"), log_events(notifier, "self");
    inotify_rm_watch(notifier, 1), close(creat("b/unwatched", 0600)), log_events(notifier, "unwatch");
    close(creat("file", 0600)), inotify_add_watch(notifier, "file", IN_MODIFY | IN_ONESHOT);
    truncate("file", 5), truncate("file", 6), log_events(notifier, "once");
}

static void *wait_forever(void *unused) {
    for (;;) pause();
}

// Returns a negative number if the resource `name` is unavailable.
static long use_resource(const char *name) {
    if (!strcmp(name, "ipv6")) return socket(AF_INET6, SOCK_STREAM, 0);
    if (!strcmp(name, "raw_socket")) return socket(AF_INET, SOCK_RAW, IPPROTO_ICMP);
    if (!strcmp(name, "uevents")) return socket(AF_NETLINK, SOCK_RAW, NETLINK_KOBJECT_UEVENT);
    if (!strcmp(name, "io_uring")) return syscall(SYS_io_uring_setup, 1, NULL);
    if (!strcmp(name, "xattr")) return setxattr("/data", "user.a", "b", 1, 0);
    if (!strcmp(name, "fork")) return fork();
    if (!strcmp(name, "ptrace")) return syscall(SYS_ptrace);
    if (!strcmp(name, "landlock")) return syscall(444 /* landlock_create_ruleset */, NULL, 0, 1);
    if (name[0] == '/') return open(name, O_RDONLY);
    if (!strcmp(name, "clone_file")) return ioctl(creat("/data/copy", 0600), FICLONE, 0);
    if (!strcmp(name, "close_events")) return inotify_add_watch(inotify_init(), "/data", IN_CLOSE_WRITE);
    if (!strcmp(name, "file_size")) return pwrite(creat("/data/large", 0600), "x", 1, 1L << 30);
    if (!strcmp(name, "memory")) return (long)mmap(NULL, 3L << 30, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (!strcmp(name, "descriptors")) {
        while (dup(0) >= 0) continue;
        return -1;
    }
    pthread_attr_t attributes;
    pthread_attr_init(&attributes), pthread_attr_setstacksize(&attributes, 1 << 16);
    for (int count = 0; count < 2000; count++) pthread_create(&(pthread_t){0}, &attributes, wait_forever, NULL);
    return 0;
}

int main(int count, char **arguments) {
    const char *mode = arguments[1], *parameter = arguments[count - 1];
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (!strcmp(mode, "watch")) {
        chdir(parameter), watch_files();
        if (strcmp(parameter, "/data")) return 0;
    } else if (!strcmp(mode, "interfaces")) {
        log_interfaces();
    } else if (!strcmp(mode, "print")) {
        struct timeval time;
        gettimeofday(&time, NULL);
        printf("%s at %ld\n", parameter, time.tv_sec);
    } else if (!strcmp(mode, "need")) {
        if (use_resource(parameter) < 0) return 1;
    } else if (!strcmp(mode, "assert")) {
        if (use_resource(parameter) < 0) abort();
    } else if (!strcmp(mode, "assert_late")) {
        if (sleep(2), use_resource(parameter) < 0) abort();
    } else if (!strcmp(mode, "assert_after_restart")) {
        if (mkdir("/data/old", 0700) && use_resource(parameter) < 0) abort();
        fsync(open("/data", O_RDONLY));
    } else if (!strcmp(mode, "assert_after_input")) {
        struct sockaddr_in address = {AF_INET, htons(7000)};
        int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
        use_resource(parameter), bind(descriptor, (void *)&address, sizeof address);
        address.sin_addr.s_addr = inet_addr(strcmp(arguments[2], "0") ? "10.0.0.1" : "10.0.0.2");
        usleep(50000), sendto(descriptor, "x", 1, 0, (void *)&address, sizeof address);
        recv(descriptor, &address, 1, 0), abort();
    } else if (!strcmp(mode, "need_and_wait")) {
        if (use_resource(parameter) < 0) wait_forever(NULL);
    } else if (!strcmp(mode, "need_and_report")) {
        int code = use_resource(parameter) < 0 ? errno : 0;
        if (code) return usleep(10000), printf("%s: %s\n", parameter, strerror(code)), 1;
    } else if (!strcmp(mode, "look_up")) {
        struct addrinfo *addresses;
        int code = getaddrinfo(parameter, NULL, &(struct addrinfo){.ai_family = AF_INET}, &addresses);
        if (code) return printf("%s: %s\n", parameter, code == EAI_AGAIN ? "Temporary failure in name resolution" : gai_strerror(code)), 1;
    } else if (!strcmp(mode, "read_resident_size")) {
        // As Node.js reports it.
        const char *message = "Error: ENOENT: no such file or directory, uv_resident_set_memory";
        if (open("/proc/self/stat", O_RDONLY) < 0) return puts(message), 7;
    } else if (!strcmp(mode, "tolerate")) {
        printf("%s\n", use_resource(parameter) < 0 ? strerror(errno) : "ok");
    } else if (!strcmp(mode, "fall_back_and_fail")) {
        return use_resource("ipv6"), socket(AF_INET, SOCK_STREAM, 0), 1;
    } else if (!strcmp(mode, "tolerate_and_fail")) {
        return use_resource(parameter), make_calls(2000), 1;
    } else if (!strcmp(mode, "start_slowly")) {
        make_calls(atol(parameter));
    } else if (!strcmp(mode, "compute")) {
        for (volatile unsigned long sum = 1; sum; sum++) continue;
    } else if (!strcmp(mode, "read_time_of_day")) {
        struct timeval first, last;
        struct timespec time;
        usleep(1234567), gettimeofday(&first, NULL);
        for (int index = 0; index < 10000; index++) gettimeofday(&last, NULL);
        clock_gettime(CLOCK_REALTIME, &time);
        printf("%ld %ld %ld\n", last.tv_sec - time.tv_sec, time.tv_nsec / 1000 - last.tv_usec, last.tv_usec - first.tv_usec);
    } else if (!strcmp(mode, "restart_slowly")) {
        if (mkdir("/data/old", 0700)) make_calls(atol(parameter));
        fsync(open("/data", O_RDONLY));
    } else if (!strcmp(mode, "step_slowly")) {
        sleep(2), make_calls(atol(parameter));
    }
    // Each height takes half a second, and `parameter` calls in the mode `work`.
    for (long height = 1, last_time = time(NULL);; height++) {
        usleep(500000);
        if (!strcmp(mode, "work")) make_calls(atol(parameter));
        // As a client that processes each slot that it has missed.
        for (; !strcmp(mode, "catch_up") && last_time < time(NULL); last_time++) make_calls(200);
        if (height > 3) printf("height=%ld value=same\n", height - 3);
    }
}
