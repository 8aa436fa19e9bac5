//! The contenders, and how each cuts a gradient.

use std::{fmt, ops::Range, str::FromStr};

use serde::{Deserialize, Serialize};
use spareline_host_core::{Blocks, Layout};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Design {
    /// Every host is a reducer.
    Classic,
    /// As many reducers as [`Blocks`] chooses.
    Product,
    /// The same, when nobody has told it the link's speed.
    Untold,
    /// The product's reducers, whose sums go down a tree.
    Tree,
    /// Partial sums go up the roster, and the sum comes back down.
    Chain,
    /// So many reducers.
    Reducers(usize),
}

/// What all hosts of a round agree on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub step: u64,
    pub design: Design,
    /// Ascending.
    pub roster: Vec<u32>,
    pub bytes: usize,
    /// For the chain alone.
    pub chain_block_bytes: usize,
    /// 0: no cap.
    pub link_mbit: u64,
    pub delay_us: u64,
}

pub struct Cut {
    pub blocks: Vec<Range<usize>>,
    /// Block `n` belongs to place `n % reducers`. A chain has none.
    pub reducers: usize,
}

impl Plan {
    pub fn cut(&self) -> Cut {
        match self.design {
            Design::Product | Design::Tree => self.product_cut(self.link_mbit),
            Design::Untold => self.product_cut(0),
            Design::Classic => self.cut_for(self.roster.len()),
            Design::Reducers(reducers) => self.cut_for(reducers.clamp(1, self.roster.len())),
            Design::Chain => self.even_cut(self.bytes.div_ceil(self.chain_block_bytes), 0),
        }
    }

    fn product_cut(&self, link_mbit: u64) -> Cut {
        let layout = Layout { summed_bytes: self.bytes, ..Layout::default() };
        let blocks = Blocks::new(&layout, self.roster.len(), link_mbit);
        let all = 0..blocks.count();
        Cut {
            reducers: all.clone().map(|block| blocks.reducer(block) + 1).max().unwrap_or(1),
            blocks: all.map(|block| blocks.range(block)).collect(),
        }
    }

    /// Blocks are no larger than the product's would be for a huge gradient.
    fn cut_for(&self, reducers: usize) -> Cut {
        let huge = Layout { summed_bytes: 1 << 34, ..Layout::default() };
        let largest = Blocks::new(&huge, self.roster.len(), self.link_mbit).range(0).len();
        let largest = largest.next_multiple_of(1024);
        self.even_cut(reducers * self.bytes.div_ceil(reducers * largest), reducers)
    }

    fn even_cut(&self, count: usize, reducers: usize) -> Cut {
        let edge = |block: usize| self.bytes / 4 * block / count * 4;
        Cut { blocks: (0..count).map(|block| edge(block)..edge(block + 1)).collect(), reducers }
    }
}

impl FromStr for Design {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        [Self::Classic, Self::Product, Self::Untold, Self::Tree, Self::Chain]
            .into_iter()
            .find(|design| design.to_string() == name)
            .or_else(|| name.parse().ok().map(Self::Reducers))
            .ok_or("use classic, product, untold, tree, chain, or a number of reducers")
    }
}

impl fmt::Display for Design {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Reducers(count) => write!(f, "{count}"),
            named => f.write_str(&format!("{named:?}").to_lowercase()),
        }
    }
}
