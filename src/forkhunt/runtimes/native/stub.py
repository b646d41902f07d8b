"""The only code of ours inside a client's process: one page that is both an executable and a vDSO.

Seccomp turns each of the client's system calls into SIGSYS. The stub's handler runs on a stack in
memory that it shares with the supervisor, so the signal frame exposes every register. It waits until
the supervisor has edited that frame, or replaced it with another thread's, and returns into it.

That round trip costs two context switches, so the stub itself answers clock reads, empty polls, and the
socket reads and writes that the supervisor has prepared (call_buffer.py).
"""

import signal
import struct
from functools import cache
from typing import Final

from llvmlite import binding

PAGE_SIZE: Final = 4096
STUB_ADDRESS: Final = 0x10000
SHARED_ADDRESS: Final = 0x20000
SHARED_SIZE: Final = 0xE0000
CLIENT_START: Final = 0x100000
CLIENT_END: Final = 0x7FFF_0000_0000
# No kernel implements this number. Seccomp reports it to the supervisor.
NOTIFY_CALL: Final = 1023
# The result of NOTIFY_CALL with which the supervisor asks for a fork.
FORK_REQUEST: Final = 1
# CLONE_PARENT | SIGCHLD: a fork is a child of the supervisor.
FORK_FLAGS: Final = 0x8011
# The supervisor sends it to stop a client between calls.
INTERRUPT_SIGNAL: Final = int(signal.SIGUSR1)

# Offsets in the stub's page. Seccomp lets system calls through only below VDSO_OFFSET.
ENTRY_OFFSET: Final = 0x200
HANDLER_OFFSET: Final = 0x280
VDSO_OFFSET: Final = 0x800
_TIME_OF_DAY_OFFSET: Final = 0x900
# The rest of the page is free for log_filter.py.
LOG_FILTER_OFFSET: Final = 0xA00

# Indexes of the 64-bit words at the start of the shared memory.
CLIENT_TURN: Final = 0  # 1 from the supervisor's reply until the stub's next notification.
FRAME_ADDRESS: Final = 1
FS_BASE: Final = 2
HOST_CALL_COUNT: Final = 3
CLOCK_NS: Final = 4
WALL_OFFSET_NS: Final = 5
TIME_SLICE: Final = 6  # How many more calls the stub may answer by itself.
LOG_LENGTH: Final = 7
PAUSES_AFTER_CALLS: Final = 8  # 0 to run the client right after the host calls.
LOGS_SOCKET_OPTIONS: Final = 9  # 0 if only SO_RCVTIMEO matters to the supervisor.
SERVES_TIME_OF_DAY: Final = 10  # 0 if the vDSO makes a system call for gettimeofday.
EMPTY_EPOLL: Final = 11  # The descriptor of an epoll set without ready watches, or -1.
USED_SLOT_COUNT: Final = 12

# Offsets in the shared memory.
HOST_CALLS_OFFSET: Final = 0x100
SETUP_DATA_OFFSET: Final = 0x1000
SIGNAL_STACK_OFFSET: Final = 0x8000
SIGNAL_STACK_SIZE: Final = 0x8000
LOG_OFFSET: Final = 0x10000
LOG_CAPACITY: Final = 0x10000
SLOTS_OFFSET: Final = 0x20000

# One slot for each low descriptor: may read, may write, then the range of its unread bytes in the slot.
SLOT_HEADER: Final = struct.Struct("<??xxHH")
SLOT_SIZE: Final = 3072
SLOT_COUNT: Final = 256
# A descriptor, then the length of the written bytes that follow, or minus the length of a read.
LOG_HEADER: Final = struct.Struct("<Ii")
# Marks the value of a socket option. The bytes above the descriptor are its level and its name.
LOGGED_OPTION_FLAG: Final = 1 << 24
# A number and six arguments. The stub replaces the number with the result.
HOST_CALL_CAPACITY: Final = 32
HOST_CALL: Final = struct.Struct("<7q")

# Offsets from the start of struct ucontext. The siginfo follows it.
REGISTERS_OFFSET: Final = 40
FPU_POINTER_OFFSET: Final = 224
SIGNAL_INFO_OFFSET: Final = 304
REGISTER_NAMES: Final = "r8 r9 r10 r11 r12 r13 r14 r15 rdi rsi rbp rbx rdx rax rcx rsp rip flags".split()  # noqa: SIM905
REGISTER_COUNT: Final = len(REGISTER_NAMES)
R8, R9, R10, R11, R12, R13, R14, R15, RDI, RSI, RBP, RBX, RDX, RAX, RCX, RSP, RIP, FLAGS = range(
    REGISTER_COUNT
)

CLOCK_READ_NS: Final = 50
# CLOCK_REALTIME and CLOCK_REALTIME_COARSE.
WALL_CLOCK_MASK: Final = 1 << 0 | 1 << 5
CLOCK_COUNT: Final = 8
# CLOCK_PROCESS_CPUTIME_ID and CLOCK_THREAD_CPUTIME_ID, which only the supervisor knows.
_CPU_CLOCK_MASK: Final = 1 << 2 | 1 << 3


def _word(index: int) -> str:
    return f"qword ptr [{SHARED_ADDRESS + 8 * index}]"


def _saved(register: str) -> str:
    """Address a register of the client in the ucontext at rsp."""
    return f"qword ptr [rsp + {REGISTERS_OFFSET + 8 * REGISTER_NAMES.index(register)}]"


_RESTORE_REGISTERS: Final = "\n".join(f"mov {name}, {_saved(name)}" for name in REGISTER_NAMES[:RCX])

_SOURCE: Final = f"""
.intel_syntax noprefix
.org {ENTRY_OFFSET}
    mov eax, 9                      # mmap standard input: read and write, shared and fixed
    mov edi, {SHARED_ADDRESS}
    mov esi, {SHARED_SIZE}
    mov edx, 3
    mov r10d, 0x11
    xor r8d, r8d
    xor r9d, r9d
    syscall
    jmp run_host_calls

.org {HANDLER_OFFSET}
    cmp edi, {INTERRUPT_SIGNAL}
    jne check_frame
    cmp qword ptr [rdx + {REGISTERS_OFFSET + 8 * RIP}], {CLIENT_START}
    jae check_frame
    mov rsp, rdx                    # ignore an interrupt of the stub itself
    jmp return_through_kernel
check_frame:
    mov rax, {_word(FRAME_ADDRESS)}
    test rax, rax
    cmovz rax, rdx
    cmp rax, rdx
    jne terminate                   # a nested frame: the stub itself has faulted
    mov {_word(FRAME_ADDRESS)}, rdx
    mov rsp, rdx
    mov r15d, edi                   # the signal, kept until the return
    cmp edi, 31                     # SIGSYS
    jne notify
    cmp {_word(TIME_SLICE)}, 0
    jle notify
    mov r12, {_saved("rdi")}        # the descriptor
    cmp r12, {SLOT_COUNT}
    jae notify
    imul ebx, r12d, {SLOT_SIZE}
    add ebx, {SHARED_ADDRESS + SLOTS_OFFSET}
    mov r13, {_word(LOG_LENGTH)}
    cmp r13, {LOG_CAPACITY // 2}
    jae notify
    mov rcx, {_saved("rdx")}        # the size
    mov rax, {_saved("rax")}
    cmp rax, 1                      # read is 0 and write is 1
    jb read_slot
    je log_write
    cmp rax, 281                    # epoll_pwait
    jne check_option
    cmp r12, {_word(EMPTY_EPOLL)}
    jne notify
    test ecx, ecx                   # the capacity
    jle notify
    mov rax, {_saved("r10")}        # the timeout
    test rax, rax
    jz answer
    jmp notify
check_option:
    cmp rax, 54                     # setsockopt
    jne check_socket_call
    cmp ecx, 20                     # SO_RCVTIMEO
    je notify
    cmp ecx, 21                     # SO_SNDTIMEO
    je notify
    xor eax, eax
    cmp {_word(LOGS_SOCKET_OPTIONS)}, 0
    je answer
    mov rdx, {_saved("rsi")}        # the level
    mov esi, edx
    or esi, ecx
    cmp esi, 0xff
    ja answer
    mov dh, cl
    shl edx, 8
    lea r12d, [r12 + rdx + {LOGGED_OPTION_FLAG}]
    mov rcx, {_saved("r8")}
    cmp rcx, 8
    ja answer
    mov [r13 + {SHARED_ADDRESS + LOG_OFFSET}], r12d
    mov [r13 + {SHARED_ADDRESS + LOG_OFFSET + 4}], ecx
    lea rdx, [rcx + {LOG_HEADER.size}]
    add {_word(LOG_LENGTH)}, rdx
    mov rsi, {_saved("r10")}
    lea rdi, [r13 + {SHARED_ADDRESS + LOG_OFFSET + LOG_HEADER.size}]
    rep movsb
    jmp answer
check_socket_call:
    cmp {_saved("r8")}, 0           # an address
    jne notify
    test {_saved("r10")}, ~0x4040   # flags other than MSG_NOSIGNAL and MSG_DONTWAIT
    jnz notify
    cmp rax, 44                     # sendto
    je log_write
    cmp rax, 45                     # recvfrom
    jne notify
read_slot:
    cmp byte ptr [rbx], 0
    je notify
    test rcx, rcx
    jz notify
    movzx esi, word ptr [rbx + 4]
    movzx edx, word ptr [rbx + 6]
    mov rax, -11                    # EAGAIN
    sub edx, esi
    jz answer
    cmp rcx, rdx
    cmova rcx, rdx
    add [rbx + 4], cx
    add rsi, rbx
    mov rdi, {_saved("rsi")}
    mov edx, ecx
    neg edx
    add {_word(LOG_LENGTH)}, {LOG_HEADER.size}
    jmp copy
log_write:
    cmp byte ptr [rbx + 1], 0
    je notify
    cmp rcx, {LOG_CAPACITY // 2 - LOG_HEADER.size}
    ja notify
    mov rsi, {_saved("rsi")}
    lea rdi, [r13 + {SHARED_ADDRESS + LOG_OFFSET + LOG_HEADER.size}]
    mov edx, ecx
    lea rax, [rcx + {LOG_HEADER.size}]
    add {_word(LOG_LENGTH)}, rax
copy:
    mov [r13 + {SHARED_ADDRESS + LOG_OFFSET}], r12d
    mov [r13 + {SHARED_ADDRESS + LOG_OFFSET + 4}], edx
    mov rax, rcx
    rep movsb
answer:
    mov {_saved("rax")}, rax
    dec {_word(TIME_SLICE)}
    jmp return

notify:
    mov {_word(CLIENT_TURN)}, 0
    mov eax, {NOTIFY_CALL}
    syscall
    test rax, rax
    js trap                         # the supervisor is gone
    jnz fork
    cmp {_word(HOST_CALL_COUNT)}, 0
    jne run_host_calls
resume:
    mov rsp, {_word(FRAME_ADDRESS)}
    test rsp, rsp
    jz trap                         # after the setup, to obtain the first frame
    mov rax, {_word(FS_BASE)}
    wrfsbase rax
return:                             # without entering the kernel, if possible
    cmp r15d, 31                    # any other signal has changed the signal mask
    jne return_through_kernel
    mov rcx, {_saved("rcx")}        # equal to rip after a syscall instruction
    cmp rcx, {_saved("rip")}
    jne return_through_kernel
    test {_saved("flags")}, 0x40100 # the trap and alignment check flags would apply to the stub
    jnz return_through_kernel
    mov rbx, [rsp + {FPU_POINTER_OFFSET}]
    mov eax, [rbx + 472]            # xfeatures of struct _fpx_sw_bytes
    mov edx, [rbx + 476]
    xrstor64 [rbx]
    push {_saved("flags")}
    popfq
{_RESTORE_REGISTERS}
    mov rsp, {_saved("rsp")}
    jmp rcx
return_through_kernel:
    mov eax, 15                     # rt_sigreturn
    syscall
trap:
    ud2
terminate:
    hlt                             # raises SIGSEGV, which is fatal while it is blocked

run_host_calls:
    mov ebx, {SHARED_ADDRESS + HOST_CALLS_OFFSET}
next_host_call:
    mov rax, [rbx]
    mov rdi, [rbx + 8]
    mov rsi, [rbx + 16]
    mov rdx, [rbx + 24]
    mov r10, [rbx + 32]
    mov r8, [rbx + 40]
    mov r9, [rbx + 48]
    syscall
    mov [rbx], rax
    test rax, rax
    js notify
    add rbx, {HOST_CALL.size}
    dec {_word(HOST_CALL_COUNT)}
    jnz next_host_call
    cmp {_word(PAUSES_AFTER_CALLS)}, 0
    jne notify
    jmp resume

fork:                               # the child must not write the shared memory before it has its own
    mov eax, 56                     # clone, which runs only if the supervisor lets it continue
    mov edi, {FORK_FLAGS}
    xor esi, esi
    syscall
    mov rdi, rax                    # the parent's notification has the result as its first argument
    test rax, rax
    jnz notify
    mov eax, 157                    # prctl(PR_SET_PDEATHSIG, SIGKILL), which clone has reset
    mov edi, 1
    mov esi, 9
    syscall
    mov eax, {NOTIFY_CALL}          # the supervisor replaces standard input before it responds
    syscall
    test rax, rax
    jnz trap
    mov eax, 9
    mov edi, {SHARED_ADDRESS}
    mov esi, {SHARED_SIZE}
    mov edx, 3
    mov r10d, 0x4011
    xor r8d, r8d
    xor r9d, r9d
    syscall
    cmp rax, rdi
    jne terminate
    jmp notify

.org {VDSO_OFFSET}                  # int clock_gettime(clockid_t, struct timespec *)
    cmp edi, {CLOCK_COUNT}
    jae call_clock_gettime
    mov ecx, {_CPU_CLOCK_MASK}
    bt ecx, edi
    jc call_clock_gettime
    cmp {_word(TIME_SLICE)}, 0      # so that a loop over the clock cannot starve other threads
    jle call_clock_gettime
    dec {_word(TIME_SLICE)}
    add {_word(CLOCK_NS)}, {CLOCK_READ_NS}
    mov rax, {_word(CLOCK_NS)}
    mov ecx, {WALL_CLOCK_MASK}
    bt ecx, edi
    jnc store_time
    add rax, {_word(WALL_OFFSET_NS)}
store_time:
    xor edx, edx
    mov ecx, 1000000000
    div rcx
    mov [rsi], rax
    mov [rsi + 8], rdx
    xor eax, eax
    ret
call_clock_gettime:
    mov eax, 228
    syscall
    ret

.org {_TIME_OF_DAY_OFFSET}          # int gettimeofday(struct timeval *, struct timezone *)
    cmp {_word(SERVES_TIME_OF_DAY)}, 0
    je call_gettimeofday
    test rdi, rdi
    jz call_gettimeofday
    cmp {_word(TIME_SLICE)}, 0
    jle call_gettimeofday
    dec {_word(TIME_SLICE)}
    add {_word(CLOCK_NS)}, {CLOCK_READ_NS}
    mov rax, {_word(CLOCK_NS)}
    add rax, {_word(WALL_OFFSET_NS)}
    xor edx, edx
    mov ecx, 1000000000
    div rcx
    mov [rdi], rax
    mov eax, edx
    xor edx, edx
    mov ecx, 1000
    div rcx
    mov [rdi + 8], rax
    xor eax, eax
    test rsi, rsi
    jz return_time_of_day
    mov [rsi], rax                  # the zone is UTC
return_time_of_day:
    ret
call_gettimeofday:
    mov eax, 96
    syscall
    ret
"""


def assemble_code(source: str) -> bytes:
    """Return the machine code of the assembly `source`."""
    binding.initialize_native_target()
    binding.initialize_native_asmprinter()
    binding.initialize_native_asmparser()
    module = binding.parse_assembly("\n".join(f'module asm "{line}"' for line in source.splitlines()))
    machine = binding.Target.from_triple("x86_64-unknown-linux-gnu").create_target_machine()
    object_file = binding.ObjectFileRef.from_data(machine.emit_object(module))
    return b"".join(section.data() for section in object_file.sections() if section.is_text())


def _encode_headers() -> bytes:
    """Return ELF headers with one loaded segment and the vDSO's two symbols."""
    offsets = 176, 288, 312, 384, 392, 420
    dynamic, hash_table, symbols, versions, definitions, strings = (
        STUB_ADDRESS + offset for offset in offsets
    )
    # DT_HASH, DT_STRTAB, DT_SYMTAB, DT_SYMENT, DT_VERSYM, DT_VERDEF and DT_NULL
    tags = {
        4: hash_table,
        5: strings,
        6: symbols,
        11: 24,
        0x6FFFFFF0: versions,
        0x6FFFFFFC: definitions,
        0: 0,
    }
    segment = struct.Struct("<IIQQQQQQ")
    return b"".join(
        [
            b"\x7fELF\x02\x01\x01".ljust(16, b"\0"),
            struct.pack("<HHIQQQI6H", 2, 62, 1, STUB_ADDRESS + ENTRY_OFFSET, 64, 0, 0, 64, 56, 2, 0, 0, 0),
            segment.pack(1, 5, 0, STUB_ADDRESS, STUB_ADDRESS, PAGE_SIZE, PAGE_SIZE, PAGE_SIZE),  # PT_LOAD
            segment.pack(2, 4, dynamic - STUB_ADDRESS, dynamic, dynamic, 112, 112, 8),  # PT_DYNAMIC
            *(struct.pack("<QQ", *tag) for tag in tags.items()),
            struct.pack("<6I", 1, 3, 1, 0, 2, 0),  # one bucket that holds symbols 1 and 2
            struct.pack("<24xIBxHQQ", 1, 0x12, 1, STUB_ADDRESS + VDSO_OFFSET, 0),  # a global function
            struct.pack("<IBxHQQ", 32, 0x12, 1, STUB_ADDRESS + _TIME_OF_DAY_OFFSET, 0),
            struct.pack("<3H2x", 0, 2, 2),  # both have version 2,
            struct.pack("<4H5I", 1, 0, 2, 1, 0x3AE75F6, 20, 0, 22, 0),  # which is LINUX_2.6
            b"\0__vdso_clock_gettime\0LINUX_2.6\0__vdso_gettimeofday\0",
        ]
    )


@cache
def build_stub() -> bytes:
    """Return the stub as an ELF file of one page."""
    code = assemble_code(_SOURCE)[ENTRY_OFFSET:]
    return (_encode_headers().ljust(ENTRY_OFFSET, b"\0") + code).ljust(PAGE_SIZE, b"\0")
