# The closing measurements: tokens, Kafka, the profile-guided build and `4c8de10f`

## The optimised build crashed the compiler

`scripts/build-release` had never run to its end. With the profile, rustc 1.95 (LLVM 22.1.2) ended with SIGSEGV in the thin LTO of the program, in `TargetMachine::getSymbol` under `X86AsmPrinter::emitInstruction`.
I guessed at the optimisation of cold blocks for size, but it crashed at the same address with `-pgso=false`. The same profile builds without LTO across crates, so the script now turns that off.
I did not find the cause, and did not try fat LTO, which uses one core. The plain build keeps its thin LTO, so the gain below is the profile's less LTO's.
