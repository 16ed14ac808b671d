//! A trial's system calls.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::os::fd::RawFd;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use runnel_proto::trial::knob;

/// For how long the socket's first byte has been there.
pub fn socket_wait(socket: RawFd) -> Option<Duration> {
    unsafe {
        let (mut byte, mut control) = (0u8, [0u64; 16]);
        let mut slice = libc::iovec { iov_base: (&raw mut byte).cast(), iov_len: 1 };
        let mut header: libc::msghdr = std::mem::zeroed();
        (header.msg_iov, header.msg_iovlen) = (&raw mut slice, 1);
        (header.msg_control, header.msg_controllen) = (control.as_mut_ptr().cast(), 128);
        if libc::recvmsg(socket, &raw mut header, libc::MSG_PEEK) != 1 {
            return None;
        }
        let first = libc::CMSG_FIRSTHDR(&raw const header);
        if first.is_null() {
            let on = 1i32;
            libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, (&raw const on).cast(), 4);
            return None;
        }
        let at = *libc::CMSG_DATA(first).cast::<libc::timespec>();
        SystemTime::now().duration_since(UNIX_EPOCH + Duration::new(at.tv_sec as u64, at.tv_nsec as u32)).ok()
    }
}

/// Gives this thread the slice, the niceness and the policy that the phase asks for.
pub fn schedule(slice: &str, nice: &str, policy: &str) {
    thread_local!(static HAS: Cell<(u64, i32, u32)> = const { Cell::new((0, 0, 0)) });
    let wanted = (
        (knob(slice).unwrap_or(0.0) * 1e6) as u64,
        knob(nice).unwrap_or(0.0) as i32,
        knob(policy).unwrap_or(0.0) as u32,
    );
    if HAS.replace(wanted) != wanted {
        let attr = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: wanted.2,
            sched_flags: 0,
            sched_nice: wanted.1,
            sched_priority: 0,
            sched_runtime: wanted.0,
            sched_deadline: 0,
            sched_period: 0,
        };
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attr, 0) };
    }
}
