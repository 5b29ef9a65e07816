//! The choice of the implementation of the code's vector operations.

use reed_solomon_simd::engine::{DefaultEngine, Engine, ShardsRefMut};

use super::operation::{Block, Operation, add_blocks, add_derivative};

/// An implementation of the field arithmetic that this processor supports. All give the same bytes.
#[derive(Clone, Copy)]
pub struct Backend {
    name: &'static str,
    /// Requires target features that [`Self::list_supported`] has detected.
    run: unsafe fn(Operation, &mut [Block], usize),
}

impl std::fmt::Debug for Backend {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.name)
    }
}

impl Default for Backend {
    fn default() -> Self {
        Self::list_supported()[0]
    }
}

impl Backend {
    /// The fastest is first.
    pub fn list_supported() -> Vec<Self> {
        let mut backends = Vec::new();
        let mut add_if = |is_supported: bool, name, run| backends.extend(is_supported.then_some(Self { name, run }));
        #[cfg(target_arch = "x86_64")]
        {
            let (has_avx2, has_gfni) = (is_x86_feature_detected!("avx2"), is_x86_feature_detected!("gfni"));
            add_if(has_gfni && is_x86_feature_detected!("avx512bw"), "gfni512", super::x86::run_with_gfni512);
            add_if(has_gfni && has_avx2, "gfni256", super::x86::run_with_gfni256);
            add_if(has_avx2, "avx2", super::x86::run_with_avx2);
            add_if(is_x86_feature_detected!("ssse3"), "ssse3", super::simd128::run_with_simd128);
        }
        #[cfg(target_arch = "aarch64")]
        add_if(std::arch::is_aarch64_feature_detected!("neon"), "neon", super::simd128::run_with_simd128);
        add_if(true, "library", run_with_library);
        backends
    }

    #[allow(unsafe_code)]
    pub(super) fn run_operation(self, operation: Operation, blocks: &mut [Block], row_width: usize) {
        // SAFETY: `list_supported` has detected the function's target features.
        unsafe { (self.run)(operation, blocks, row_width) }
    }
}

/// Uses the engine of `reed_solomon_simd`, which runs on any processor. Its first use builds 8 MB of tables.
fn run_with_library(operation: Operation, blocks: &mut [Block], row_width: usize) {
    let (engine, size) = (DefaultEngine::new(), blocks.len() / row_width);
    let rows = &mut ShardsRefMut::new(size, row_width, blocks);
    match operation {
        Operation::Add(sources) => add_blocks(blocks, sources),
        Operation::AddDerivative => add_derivative(blocks, row_width),
        Operation::Evaluate { first_point, row_count } => engine.fft(rows, 0, size, row_count, first_point),
        Operation::Interpolate { first_point, row_count } => engine.ifft(rows, 0, size, row_count, first_point),
        Operation::Scale(factors) => factors.iter().for_each(|&(row, factor)| engine.mul(&mut rows[row], factor.0)),
    }
}
