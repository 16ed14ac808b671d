#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <fcntl.h>
#include <unistd.h>
#include <pthread.h>
#include <time.h>
#include <sys/mman.h>
#include <sys/resource.h>
// d DIR threads KB mode(b buffered,d direct,h direct+huge) secs
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec+t.tv_nsec/1e9;}
int T,KB;char M,*D;double S,w[16][99999],s[16][99999];int n[16];pthread_barrier_t B;double c0;
static double cpu(){struct timespec t;clock_gettime(CLOCK_PROCESS_CPUTIME_ID,&t);return t.tv_sec+t.tv_nsec/1e9;}
void*run(void*a){long i=(long)a;char p[99];size_t L=KB<<10,F=(size_t)atoi(getenv("F"))<<20;char*b=aligned_alloc(2<<20,8<<20);if(M=='h')madvise(b,8<<20,MADV_HUGEPAGE);for(int k=0;k<8<<20;k++)b[k]=rand_r(&(unsigned){k*7919});
sprintf(p,"%s/f%ld",D,i);int f=open(p,O_RDWR|O_CREAT,0600);if(lseek(f,0,SEEK_END)<F){for(size_t o=0;o<F;o+=8<<20)pwrite(f,b,8<<20,o);fsync(f);}posix_fadvise(f,0,0,POSIX_FADV_DONTNEED);if(M!='b')f=open(p,O_RDWR|O_DIRECT);
pthread_barrier_wait(&B);c0=cpu();double e=now()+S;size_t o=0;while(now()<e&&n[i]<99999){double t=now();pwrite(f,b,L,o);double u=now();fdatasync(f);w[i][n[i]]=u-t;s[i][n[i]++]=now()-t;o+=L;if(o+L>F){o=0;if(M=='b')posix_fadvise(f,0,0,POSIX_FADV_DONTNEED);}}return 0;}
int c(const void*a,const void*b){return *(double*)a<*(double*)b?-1:1;}
int main(int _,char**v){D=v[1];T=atoi(v[2]);KB=atoi(v[3]);M=v[4][0];S=atof(v[5]);pthread_t t[16];pthread_barrier_init(&B,0,T);for(long i=0;i<T;i++)pthread_create(t+i,0,run,(void*)i);long N=0;for(int i=0;i<T;i++){pthread_join(t[i],0);N+=n[i];}
qsort(w[0],n[0],8,c);qsort(s[0],n[0],8,c);printf("F%s %dx%dK%c %.0fMB/s w%.2f all%.2f/%.1f cpu%.2f\n",getenv("F"),T,KB,M,N*KB/1e3*1.024/S,w[0][n[0]/2]*1e3,s[0][n[0]/2]*1e3,s[0][n[0]*99/100]*1e3,(cpu()-c0)/S);}
