// Times the touch of each 2 MiB of 8 GiB, four times over. From the second time on the machine has had that memory before.
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e3+t.tv_nsec/1e6;}
int main(){size_t L=8ul<<30,H=2<<20;for(int r=0;r<4;r++){char*p=mmap(0,L,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);madvise(p,L,MADV_HUGEPAGE);double b=now(),m=0;int s=0;
for(size_t o=0;o<L;o+=H){double t=now();memset(p+o,1,H);t=now()-t;m=t>m?t:m;s+=t>3;}printf("touch mean%.2f max%.0f slow%d; ",(now()-b)/4096,m,s);munmap(p,L);}}
