#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
#include <sys/prctl.h>
long us;
void *run(void *c){cpu_set_t s;CPU_ZERO(&s);CPU_SET((long)c,&s);sched_setaffinity(0,sizeof s,&s);prctl(PR_SET_TIMERSLACK,1);for(;;)usleep(us);}
int main(int n,char**a){us=atol(a[1]);pthread_t t;prctl(PR_SET_PDEATHSIG,9);for(long c=0;c<sysconf(_SC_NPROCESSORS_ONLN);c++)pthread_create(&t,0,run,(void*)c);sleep(30);}
