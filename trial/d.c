// d FILES SECONDS KIB REMOVE: three threads write and sync in turn over so many files of 64 MiB each, and print MB a second.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
static long done, files, size, removes, stop;
static void *run(void *id){char*b=aligned_alloc(2<<20,8<<20),n[64];madvise(b,8<<20,MADV_HUGEPAGE);for(int i=0;i<8<<20;i++)b[i]=i*2654435761u>>13;
for(long i=0;!stop;i++){sprintf(n,"/tmp/d-%ld-%ld",(long)id,i%files);if(removes)unlink(n);int f=open(n,O_RDWR|O_CREAT|O_DIRECT,0600);
for(long o=0;o<64<<20&&!stop;o+=size){if(pwrite(f,b,size,o)<0)abort();fdatasync(f);__sync_fetch_and_add(&done,size);}close(f);}return 0;}
int main(int c,char**v){files=atol(v[1]);size=atol(v[3])<<10;removes=atol(v[4]);pthread_t t[3];for(long i=0;i<3;i++)pthread_create(t+i,0,run,(void*)i);
printf("d%s/%s/%s:",v[1],v[3],v[4]);for(int s=0;s<atoi(v[2]);s++){sleep(1);printf(" %ld",__sync_lock_test_and_set(&done,0)/10000000);}puts("");stop=1;for(int i=0;i<3;i++)pthread_join(t[i],0);}
