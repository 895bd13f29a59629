"""Runs the command in its arguments with a seeded defect: every system call that flushes a file does nothing.

A power loss must then break `durability`, which shows that it really drops unflushed writes. The seccomp filter also
covers calls that bypass LD_PRELOAD.
"""

import ctypes
import os
import platform
import struct
import sys

# msync, fsync, fdatasync, sync_file_range and syncfs.
FLUSH_CALL_NUMBERS = {"x86_64": (26, 74, 75, 277, 306), "aarch64": (227, 82, 83, 84, 267)}
BPF_LOAD_WORD = 0x20
BPF_JUMP_IF_EQUAL = 0x15
BPF_RETURN = 0x06
SECCOMP_RETURN_ZERO = 0x00050000
SECCOMP_ALLOW = 0x7FFF0000
SECCOMP_MODE_FILTER = 2
PR_SET_SECCOMP = 22
PR_SET_NO_NEW_PRIVS = 38


def disable_flush_calls():
    instructions = [(BPF_LOAD_WORD, 0, 0, 0)]
    for number in FLUSH_CALL_NUMBERS[platform.machine()]:
        instructions += [(BPF_JUMP_IF_EQUAL, 0, 1, number), (BPF_RETURN, 0, 0, SECCOMP_RETURN_ZERO)]
    instructions.append((BPF_RETURN, 0, 0, SECCOMP_ALLOW))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    prctl = ctypes.CDLL(None, use_errno=True).prctl
    if prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) or prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program, 0, 0):
        raise OSError(ctypes.get_errno(), "cannot install the seccomp filter")


if __name__ == "__main__":
    disable_flush_calls()
    os.execvp(sys.argv[1], sys.argv[1:])
