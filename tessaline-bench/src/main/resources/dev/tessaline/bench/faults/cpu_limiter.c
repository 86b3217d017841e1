/* Usage: cpu_limiter PID RUN_MICROS STOP_MICROS. Alternately runs and stops a process, until SIGTERM. */
#include <signal.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <unistd.h>

static volatile sig_atomic_t terminated;

static void record_termination(int signal_number) {
    terminated = signal_number;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 4 || atoi(arguments[1]) <= 1) {
        return 2;
    }
    pid_t process_id = atoi(arguments[1]);
    signal(SIGTERM, record_termination);
    prctl(PR_SET_PDEATHSIG, SIGTERM);
    while (!terminated && kill(process_id, SIGSTOP) == 0) {
        usleep(atoi(arguments[3]));
        kill(process_id, SIGCONT);
        usleep(atoi(arguments[2]));
    }
    return 0;
}
