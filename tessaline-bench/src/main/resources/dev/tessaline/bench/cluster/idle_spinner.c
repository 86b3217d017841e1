/* Occupies its CPU, leaving the core's execution units to a sibling hardware thread, until its parent ends. */
#include <sched.h>
#include <signal.h>
#include <sys/prctl.h>

#define PAUSES_PER_YIELD 1000

int main(void) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (;;) {
        for (int count = 0; count < PAUSES_PER_YIELD; count++) {
#ifdef __aarch64__
            __asm__ volatile("yield");
#else
            __asm__ volatile("pause");
#endif
        }
        /* Even an idle-class process gets an occasional time slice on a busy CPU. */
        sched_yield();
    }
}
