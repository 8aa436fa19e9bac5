# `run` calls this with BUILD, a folder to write to, and TORCH, the folder of the torch package.

# PyTorch's CUDA wheels bring all the headers that are needed.
PACKAGES := $(dir $(TORCH))
INCLUDES := $(addprefix -isystem , $(TORCH)/include $(PACKAGES)nvidia/cu13/include \
	$(PACKAGES)nvidia/nccl/include $(PACKAGES)triton/backends/nvidia/include)
# nccl.h includes these without needing them, and older wheels lack what they include in turn.
UNUSED_HEADERS := -D__CUDA_FP16_H__ -D__CUDA_BF16_H__ -D__CUDA_FP8_H__
CXXFLAGS := -std=c++20 -O1 -g1 -fPIC -Wall $(INCLUDES) $(UNUSED_HEADERS)
PRELOADED := cuda_api device graph memory switches nccl_api communicator kernel digest

all: $(BUILD)/libcuda.so.1 $(BUILD)/liboperators.so

# It has the driver's name, because PyTorch opens the driver by that name.
$(BUILD)/libcuda.so.1: $(PRELOADED:%=$(BUILD)/%.o) $(BUILD)/cublas.o
	$(CXX) -shared -Wl,-soname,libcuda.so.1 $^ -o $@ -lpthread -ldl

$(BUILD)/liboperators.so: $(BUILD)/operators.o
	$(CXX) -shared $^ -L$(TORCH)/lib -ltorch_cpu -lc10 -o $@

$(BUILD)/%.o: src/%.cpp $(wildcard src/*.h)
	$(CXX) $(CXXFLAGS) -c $< -o $@

# Every cuBLAS function that PyTorch calls does nothing. Those that multiply count as a launch.
$(BUILD)/cublas.o:
	nm -D --undefined-only $(TORCH)/lib/libtorch_cuda.so | grep -o 'cublas[A-Za-z0-9_]*' | sort -u \
	  | grep -vxE 'cublas|cublasLt|cublasSetStream_v2|cublasCreate_v2' \
	  | sed -E '/[gG]em|[dD]ot/ s/.*/int &() { return fakegpu_cublas(); }/; t; s/.*/int &() { return 0; }/' \
	  | (echo 'int fakegpu_cublas();' && cat) | $(CC) -x c -fPIC -c - -o $@
