//! [`host::Allotment`], by which the exchange goes.

use pyo3::{exceptions::PyValueError, prelude::*};
use spareline_host as host;

/// Who adds each range of the gradient in one round, and in which order.
#[pyclass(frozen, from_py_object, module = "spareline._native")]
#[derive(Clone)]
pub struct Allotment(pub host::Allotment);

#[pymethods]
impl Allotment {
    /// `zones` has the zone of each rank, and `gradient_zones` that of each of `workers`.
    #[new]
    #[pyo3(signature = (hosts, workers, zones = None, gradient_zones = None))]
    pub fn new(
        hosts: usize,
        workers: Vec<usize>,
        zones: Option<Vec<String>>,
        gradient_zones: Option<Vec<String>>,
    ) -> PyResult<Self> {
        let zones = zones.unwrap_or_else(|| vec![String::new(); hosts]);
        let gradient_zones = gradient_zones.unwrap_or_else(|| vec![String::new(); workers.len()]);
        if (zones.len(), gradient_zones.len()) != (hosts, workers.len()) {
            return Err(PyValueError::new_err("give a zone for each host and each gradient"));
        }
        let gradients = workers.into_iter().zip(gradient_zones.iter().map(String::as_str));
        let zones = Vec::from_iter(zones.iter().map(String::as_str));
        Ok(Self(host::Allotment::new(&zones, &Vec::from_iter(gradients))))
    }

    #[getter]
    fn hosts(&self) -> usize {
        self.0.hosts()
    }

    #[getter]
    fn workers(&self) -> &[usize] {
        self.0.workers()
    }

    fn stages(&self, rank: usize, floats: usize) -> Vec<Stage> {
        self.0.stages(rank, floats).into_iter().map(Stage::from).collect()
    }

    fn relays(&self, rank: usize, lengths: Vec<usize>) -> Vec<Stage> {
        self.0.relays(rank, &lengths).into_iter().map(Stage::from).collect()
    }

    fn partners(&self, rank: usize) -> Vec<usize> {
        self.0.partners(rank)
    }

    fn partners_through_a_loss(&self, py: Python<'_>, rank: usize) -> Vec<usize> {
        py.detach(|| self.0.partners_through_a_loss(rank))
    }

    #[getter]
    fn is_staged(&self) -> bool {
        self.0.is_staged()
    }

    fn floats_max(&self, room_floats: usize) -> usize {
        self.0.floats_max(room_floats)
    }
}

/// See [`host::Stage`].
#[pyclass(frozen, get_all, module = "spareline._native")]
pub struct Stage {
    held: (usize, usize),
    added: (usize, usize),
    /// The length of `added`.
    width: usize,
    turns: Vec<(Vec<usize>, Vec<usize>)>,
    order: Vec<Order>,
    shared: Vec<usize>,
    gathered: Vec<usize>,
}

impl From<host::Stage> for Stage {
    fn from(host::Stage { held, added, turns, order, shared, gathered }: host::Stage) -> Self {
        Self {
            held: (held.start, held.end),
            added: (added.start, added.end),
            width: added.len(),
            turns,
            order: order.into_iter().map(Order::from).collect(),
            shared,
            gathered,
        }
    }
}

/// The number of a row, or a list of the terms of a sum.
#[derive(Clone, IntoPyObject)]
enum Order {
    Row(usize),
    Sum(Vec<Order>),
}

impl From<host::Order> for Order {
    fn from(order: host::Order) -> Self {
        match order {
            host::Order::Row(row) => Self::Row(row),
            host::Order::Sum(terms) => Self::Sum(terms.into_iter().map(Self::from).collect()),
        }
    }
}
