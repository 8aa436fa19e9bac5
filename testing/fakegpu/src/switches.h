// What a test can tell the model, and what the model tells the test. README.md lists the switches.
#pragma once

#include <optional>
#include <string>

namespace fakegpu {

// The value of the variable FAKEGPU_<name>.
long setting(const char* name, long otherwise = 0);

// Whether nothing is executed, so that the host's side of a full-sized model can be timed.
bool is_dry();

// Looks for the file `<kind>-<this process's id>` in the folder FAKEGPU_FAULTS. Returns the number
// in it, or `otherwise` if it is empty.
std::optional<long> fault(const std::string& kind, long otherwise = 0);

// Whether the devices' own network is cut between this process and another.
bool is_path_dead(int peer_pid);

// The bytes a second that the slower of the two ports carries, if either is slow.
std::optional<long> path_rate(int peer_pid);

void note(const std::string& text);

// Reports a use of CUDA or NCCL whose effect on a real device is undefined.
void violation(const std::string& text);
long violations();

}  // namespace fakegpu
